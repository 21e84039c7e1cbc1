# A transcoder's death cost its rungs up to 3 s

**Found by** the list of known limits.

**Cause.** Its successor waited for the source's next keyframe.

**Fix.** The merger keeps the video since the last keyframe. A successor decodes that at once, and encodes from each rung's first missing picture.
It does so once in a keyframe interval, since those very pictures may be what kills it. Closing the rung sooner would have left the hole in the recording.

**Test.** `Merging.ATranscoderThatDiesCostsItsRungNothing`, which was expected to fail.

**Cost.** Up to 16 MB of video in memory, and one more IDR picture in each rung. The first pictures are late by FFmpeg's start and that decoding.
