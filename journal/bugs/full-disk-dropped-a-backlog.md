# A backlog that outgrew the disk was lost without a word

**Found by.** A test of the operator's tools.

**How it showed.** The origin was held up for 37 s of a match of 26 MB, on a disk of 16 MB, and then exited for want of room. Of 1,200 pictures, the export had 737, and exited 0. End was 200.

**Cause.** The input log waited for room in memory, and nothing on the disk said that it had been cut short. After 64 MB it also deleted the part that it had written.
And it dropped what the origin had read three seconds ago, whether or not the origin's disk had taken that.

**Fix.** An empty file, whose name says how long the log should be, stands while the disk has refused unread input for over 0.4 s. The written part stays.
An origin whose spool is a second behind has the log keep everything. On plain stdin, which has no log, a stop marks what the disk has refused. A loss's mark has its date in its name, so it needs no room either.

**Test.** `Rolling.ItIsShortUntil…`, `Rolling.WhatItHasOfABacklogStays…`, `InputLog.OneThatIsShort…`, and "is named if the disk is full" in `product.lost_input`.

**Cost.** None while the disk has room.

**A wrong guess.** With `--transcode`, 0.45 s always wait, and a plain full disk then failed the export in 1 of 6 runs: the archive ran on in room that it had reserved, while the log had none.
Freeing the log's old files sooner made that 4 of 8, since the archive took their room. Now the log allots that room to its newest file, and 10 of 10 runs export whole.
