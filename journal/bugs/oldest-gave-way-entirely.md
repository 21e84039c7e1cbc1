# `--oldest-gives-way` deleted nearly all

**How it showed.** Where a removed file's room showed a second late, as on btrfs or ZFS, the archive fell from 7.8 to 0.3 MB.

**Cause.** Retention removed chunks until the file system showed room, and so did a write that found none.

**Fix.** Each new chunk removes at most twice its size. A write that finds no room waits a second after each removal, and gives up after six.

**Test.** `Recovery.LittleGivesWayWhereRoomShowsLate`.

**Found by** an independent tester.

**Cost.** Where snapshots keep the room for ever, the show stops and the recording stays. A write may wait 6 s for that.
