# A rung's export exited 0 without 24 of its 29 s

**Found by** the check of the clients.

**How it showed.** Under `--transcode`, the source fell from 30 frames a second to 1. The rung stopped there, and its export warned of 0.92 s.

**Cause.** Each lacking picture counted for at most one of the rung's own frames, so that a pause in all rungs was no rung's lack.

**Fix.** Only the longest picture of a lack is cut down so, and only to the length of the second longest. One slide alone still passes for a pause.

**Test.** `recording.OddEncoders.SlidesThatARungLacks…`.

## Why the rung stops (open)

FFmpeg gives a picture only when more have come, and the source may wait only 1 s. We sent it one picture at a time, and counted those that it kept (FFmpeg 5.1; 9 keeps as many).

| Option | Without B-frames | With |
| --- | --- | --- |
| As it is | 3 | 5 |
| Four empty access units behind each picture, which empty the demuxer and the parser | 1 | 3 |

One is too many at a frame a second. Two other ways were weighed, and not built:

- Let the rung lag. No keyframe is then a switch point, which shuts joiners out of every rung.
- Close FFmpeg behind each keyframe, and resume with another. The recording would be whole, but the rung's viewers would get pictures up to five slides late, where now they get the source.

The log now names the frame rate beside the CPU. `Merging.SlidesCostTheRungNothing` is expected to fail.
