# A prune during an export put the sound out of step

**How it showed.** Beside `--keep-mb`, 4 of 25 MP4s had their sound one or two chunks off. They exited 1, and blamed FFmpeg.

**Cause.** Sound and picture come from two passes, and each skipped a pruned beginning by itself.

**Fix.** An export holds its first 128 files open (`ClipReader::hold`).

**What that made necessary.** An open file keeps its room, so a slow export could have stopped the show on a full disk. `--oldest-gives-way` therefore empties what it has removed, unless a hard link keeps it. An export that loses a part so fails, as before.

**Test.** `Spool.APruneDuringAnExport*`, `Spool.WhatGivesWayFreesItsRoom*`.

**Found by** the check of the recording.
