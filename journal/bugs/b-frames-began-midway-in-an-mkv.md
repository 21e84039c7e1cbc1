# An MKV whose B-frames began midway aired wrong timestamps

**Found by** the check of the clients and encoders.

**How it showed.** From the first B-frames on, several pictures had nearly one timestamp. The test's 300 pictures fell on 270 moments.

**Cause.** Matroska stores no DTS. FFmpeg guesses it by how the first pictures are ordered, and raises each PTS that then lies before its DTS.

**Fix.** The survey lists all packets of an MKV. Video whose DTS steps back more than 8 times is converted. Fewer steps, as at a join of two parts, are not worth the loss of quality.

**Cost.** An MKV or WebM is read once before it plays, as an MP4 is.

**Test.** `ingest.FileTracks.AnMkvWhoseBFramesBeginMidwayShowsEachPictureAtItsTime`.
