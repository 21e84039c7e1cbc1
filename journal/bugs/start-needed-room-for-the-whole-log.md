# With `--oldest-gives-way`, a start deleted the archive and still refused to run

**Found by.** A test of the operator's tools.

**How it showed.** A crash left a backlog of 47 MB on a disk of 70 MB, beside an ended match of 18 MB. The starts deleted that match, and failed for want of room.

**Cause.** A start copied the whole log before it removed any of it.

**Fix.** Each file of the log goes once the spool has it and the three after it. So a start needs room for about 10 s of video, and one that is cut short leaves enough for the next to find its place.

**Test.** `InputLog.AStartFreesWhatItHasCopied…`.

**Cost.** One sync for each file of the log, which is 2 s of input.
