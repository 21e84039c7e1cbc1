# A start deleted the input log if any file could not be read

**Found by.** Two tests of the operator's tools.

**How it showed.** After a crash with a backlog, one file of `ahead/`, or one stored chunk, could not be opened at the next start. With the file mended, 510 pictures had become 114.

**Cause.** Any error of reading counted as the loss of the log, which was marked and removed.

**Fix.** The start fails, and the log stays. Starting without it was not chosen: what is stored meanwhile would hide the log's place.

**Test.** `InputLog.OneThatCannotBeReadStopsTheStartAndStays`.

**Cost.** A bad sector in `ahead/` after a crash keeps the server down until somebody removes that folder.
