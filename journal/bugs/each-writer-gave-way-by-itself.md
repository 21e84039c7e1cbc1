# `--oldest-gives-way` deleted five chunks a second

**How it showed.** Another program filled the disk once, and freed room showed 4 s late, as on btrfs or ZFS. 27 to 33 of 36 chunks went.

**Cause.** The bound of six chunks belonged to one write of one writer. The spool's writer had none, and a standby's began anew after each failure.

**Fix.** All writers share one count of the bytes whose room has yet to show (`archive/freed_room.h`). It falls when free room rises, or when the disk takes writes.

**Wrong guess.** The first version waited for the free room to rise. On an overdrawn disk that stays at zero while writes succeed, and `Archiving.OnAFullDisk*` stopped the show. A refused write that then succeeds now clears the count.

**Cost.** Where the room of six chunks never shows, as with snapshots, nothing more is deleted, and the server stops as on any full disk.

**Test.** `Spool.AllWritersTogether*`, `FreedRoom.*`.

**Found by** the check of the recording.
