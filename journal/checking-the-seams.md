# The export checks that each track's frames rise

**Problem.** Four faults at seams had each been seen once or twice, and none was traced. One of them repeated a frame of a new audio track while the export exited 0.
Each earlier fault of that kind had added a case to the cuts.

**Decision.** `HoleFinder` reads what the stitcher passes on. A track whose timestamps do not rise within 3 s of a seam fails the export, whatever the cause.

| Option | Outcome |
| --- | --- |
| Any step back fails | Not built. Encoders restart, and some step back by themselves. |
| A restart nearby excuses it, as for missing audio | Not built. The repeated frame came just at a restart. |
| A step counts unless a take has its like: a small one in the same track or the video, or any one for a step of over 1 s | 6 false alarms in the 720 rounds of `join.PackedGap` (simulated inputs). |
| **The same, but a step of under 100 ms counts in audio only if the frame's bytes came before** | Chosen. No false alarm in any test of `join` or `recording`, and the random trials name as many exports as before. |

In the false alarms every frame was there once and in order. In the one that was looked at, two frames had one timestamp, probably since the frames behind a loss that leaves no mark are dated from the PES packet before it.

**Tests.** `join.Order.*`. The first two give the stitcher seams that no cut can mend.

**Attempts to reproduce.** `Order.ANewAudioTrackHasEachFrameOnce` has an encoder that begins anew with a second track, and 180 failovers in the 0.6 s behind that: four pairs of muxers, and three starts of the standby. No frame came twice.

But 53 of the 180 exports fail although every byte is right, because the cut of the first audio track is unproved. All but one have a muxer that gathers several frames in a PES packet. That resembles the false alarm
that was seen once after an early crash of the input. It is older than this check, and stays open.

In the eight cases that were printed, one take has no PES packet of the new connection before the seam, so the cut finds no run of audio that both share. The bytes are right all the same, presumably through the patcher.
The general cure would be to let the result prove such a cut: it is right if the result has, unbroken, all the frames of a take that spans the seam. That was not built.
