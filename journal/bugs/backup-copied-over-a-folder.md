# A backup that was copied over a server's folder passed for the disk itself

**How it showed.** An origin published 5 s from one disk, with etcd's leave. Then a backup was put back with `cp -a backup/. data/`. Both servers' exports succeeded without those seconds.

**Cause.** Only the disk that stood for a term may close it, and a disk was known by the birth time of one file. `cp` writes into the files that are there, which keeps that time.

**Fix.** Whatever rolls the segments back must rewrite `newest` too. That file now has 128 KB allotted beyond its end. No copy has them, and writing the file anew frees them. A start that finds a number there
and no such seal takes another identity, so the term stays open. The time of the last change would show it too, but so it would every `chown` and hard link. It is used only where a file system has no seal.
[Two corners](backup-unnoticed-in-two-corners.md) were mended later.

**Test.** `Restore.*`, on ext4 and tmpfs. The first has been seen to fail with the fix taken out.

**Found by** an independent tester.

**Cost.** 128 KB, and one sync at a folder's first start. Where there is no seal, a `chown` of a stopped server's folder makes a gap in the stream at that stop fail the export.
