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
  looks at its input every 50 ms, and after a longer gap dates the backlog by the stream's own pace (`InputDater`):
  by its timestamps, or else by the frame rate measured before. The first version dated all that the pipe held to the
  start of the pause and the rest "now". The audit found both halves wrong: viewers played up to 1 s early after a pause of
  1 s, and at an age of 5.53 s, with a delay of 1.5 s, after one of 7 s. Dating by bytes would be thrown off by a varying
  bitrate, and spreading the backlog over the pause dates it too late when the source has dropped some.
  Without timestamps the error is that of the measured frame rate: 1% of the pause for 1%.
- **A slow stream** has frames of one or two packets. At 500 kbit/s and 60 frames a second, manifests and repairs of
  segments that one broken lane had swallowed whole took the upload that the stream needed. `Gatherer` joins frames while they
  average under 3.5 KB, for at most 100 ms ([sweep.md](sweep.md)).
- **Input that waited for a safe number** took a millisecond a frame to be numbered, and live input queued behind it. After a wait
  of 42 s the audit saw every viewer miss a second. What is too old to play is now joined into the largest segments. That was not enough at
  8 Mbit/s (97.5% on time), so a run that has waited also begins up to 2,000 numbers back, among those of its own wait.
- **A file** comes faster than live. Segments are also cut by their timestamps, and numbered at most one a millisecond.

Junk between packets is left out with a warning, since one broken packet should not end a show. If the input begins with four packets'
worth and no packet in sight, it is not MPEG-TS, and the origin stops with an error.
