# No moment plays twice

**Problem.** A replaced origin may go on for a while, so two terms can carry one frame. Viewers compared births, with 100 ms of slack. An audit with
marked frames saw up to 4 play twice when the standby's input was 300 ms late, and one after a thawed origin had sent four frames in one segment.

| Option | Why not, or why |
| --- | --- |
| More slack on births | Every takeover would pause as long as the latest input might be, and frames that nobody had seen would be lost. |
| A position in the stream, signed in each segment | Exact, but only if the successor knows what its predecessor published. When the link between them has failed, it does not. |
| The encoder's timestamps alone | Our first try. Over RTMP each connection has its own base: one that is 2 s lower stopped the picture for nothing, and a higher one hid repeats. |
| The pictures' bytes alone | A still picture recurs in every group of pictures. |
| **Timestamps and the first bytes of each picture** | No change of the wire, and nothing is asked of the origins. A wrong guess stops the picture for at most 3 s. |

The audit's two stories held after that, in one run each with real processes.

**What it cannot do.** It misses an input that is over 3 s late, two separate encoders that are over 100 ms apart, and a still picture with timestamps of another base.

Viewers also banned each other while two terms were on the air, since births did not rise with numbers. We first stopped comparing headers of different terms,
but a made-up term would then have been relayed for 6 s with no alarm. Now it has 2 s to be proven, then goes and raises the alarm. Nobody is convicted for it.

A second reader made that change, and found that a source which loops was taken for a repeat. Neither has run with real processes.
