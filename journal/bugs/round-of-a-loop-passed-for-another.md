# One round of a short loop passed for another

**How it showed.** A clip of under 8 s was looped, and a part of the show was only kept. The export lacked that part, and succeeded.

**Cause.** Any stored frame with the same picture and sound, born within 8 s, counted as the kept one. So the keeper removed it, or the export took it to be there.

**Fix.** Timestamps that both servers got alike decide. Otherwise a stored frame stands only for the nearest like it in the input, and a far one only if the input or the archive shows that
there is no nearer (`Backlog`). An export refuses a fit that is over half a round away (`Rounds`). A lone origin's input fits only what it stored afterwards, with the same timestamps.

Over RTMP, or with timestamps that begin again, inputs that are over half a round apart give the very same bytes and births as nearer ones of a longer or shorter show.
No fix is possible for that, nor where neither the archive nor the kept input shows a second round. It is a known issue (`Looping.InputsThatAreOverHalf...`).

Where timestamps begin again, a term also hid several rounds of a replaced origin's version. It now hides only the nearest (`Looping.AShortTermHides...`).

With real processes, a loop of 3.2 s and gaps of 130 frames in the origin's input, the export lacked all of those before. With timestamps that go on it now lacks none. Over RTMP our first fix repeated a second, and
failed the export, since frames that FFmpeg had held back chose the round (`Looping.FramesThatAMuxer...`). With timestamps that begin again it still lacked up to 34, because a gap of just over a round looks like a small skip.
In such a loop a take now ends where a skip comes with a pause (`Looping.AGapOfJustOver...`). The same folders then exported whole. We tried to end it at every pause, for a gap of exactly a round,
but that spoiled the export where frames had only been held up. So that is a known issue (`Looping.AGapOfExactly...`).

**Test.** `Rerun.OneRoundOfAShortLoop*`, and `Looping.*`, which draws rounds, gaps and skews.

**Found by** an independent tester. **Cost.** A few seconds of input that was published can stay on disk, where the inputs are far apart and one begins or ends. An export leaves them out.
