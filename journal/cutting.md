# Where to cut the input

**Problem.** A segment ages from its first byte, and nothing of it can be signed or sent until it is cut. With
100 ms segments, filling alone would be about a quarter of the age that we aim for. But each segment also costs a
sync, a signature and a manifest, so they cannot be tiny.

These rules were reasoned, not raced against each other. The waits are from `tests/media/cutter_test.cpp`, in virtual time.

| Cut | Wait for a frame's first byte | Why not |
| --- | --- | --- |
| every 100 ms | up to 100 ms | all of it is latency |
| when the next frame begins | one frame: 33 ms at 30 fps | the frame was whole 33 ms before |
| at the PES packet's length | none | video PES packets usually give no length |
| at a packet with stuffing | none | saves 1 ms more, but trusts a habit of muxers |
| **when the input has been quiet for 1 ms** | **1 ms** | |

An encoder writes a frame at a time, so quiet is the end of a frame, and no codec needs parsing. The pipe is enlarged
to 1 MiB so that a keyframe's write does not stop half-way.

What that rule alone gets wrong:

- **A source that trickles** is quiet after every write, or never. Cuts are held to 40 a second, with credit for three
  so that uneven frames do not wait, and video waits 30 ms at most. Writes 0.6 to 17 ms apart give 30 to 40 segments a second.
- **Sound** comes in about 47 small writes a second. In the first version they used up the 40 cuts, so video would have
  waited behind them. Now a run without video waits, up to 45 ms, for the next frame.
- **Tables** may be the end of one write and their keyframe the next. A PAT and what follows it are held back until the
  next video packet shows where they belong.
- **A paused origin** would date five seconds of backlog "now", and viewers would play it at an age of 6.5 s. The reader
  looks at its input every 50 ms, and after a longer gap dates the backlog to the last look (`InputDater`).
- **A file** comes faster than live. Segments are also cut by presentation time, and numbered at most one a millisecond.

Junk between packets is left out with a warning, since one broken packet should not end a show. After four packets'
worth with no packet in sight, the input is not MPEG-TS, and the origin stops with an error.
