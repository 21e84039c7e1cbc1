# Repacking fMP4 lost frames in silence

**Found by.** A test with ordinary packagers.

**How it showed.** With segments that begin between keyframes, 180 of 720 pictures were gone. A half-written segment was taken as it was, FLAC vanished, and negative composition offsets moved the picture by 66 ms. Each export exited 0.

**Cause.** FFmpeg's exit code was the only check. It drops pictures before a keyframe unless told otherwise, stops quietly at the end of a short file, and packs FLAC as private data.

**Fix.** `Mp4Segment` reads the segment's own tables. One that is cut short is fetched again. The frames in the MPEG-TS are counted against its samples, and any that lack are marked lost. Offsets are made positive before FFmpeg sees them, and the pictures' times are moved back by as much.
The first try moved them with the `setts` filter, and left 54 ms: FFmpeg 5.1 gives that filter the input's time base and the output's numbers. `-itsoffset` on a second input has no such trap.

**Test.** `HlsOpener.*`.

**Cost.** One more pass over each repacked segment. Times are not compared, and a file that is cut exactly between two chunks passes.
