# Two kinds of backup still passed for the disk itself

**How it showed.** A backup was [copied over a pair's folder](backup-copied-over-a-folder.md), which kept its identity, and so could close a term whose segments it had lost. The backup was from the folder's very first segment, or was copied without times on a file system that cannot preallocate.

**Cause.** `newest` was empty until the first segment, and an empty one proved nothing. And a copy without times leaves `newest` just as one of our own writes does.

**Fix.** A start writes the number 0 there, so no backup has an empty one. Where there is no seal, an empty file `dated` has a fixed time, which such a copy changes.

**Test.** `Restore.SoIsOneFromTheFoldersVeryFirstSegment` and `Restore.SoIsOneWithoutItsTimes`. Both were seen to fail without the fix. The file system without a seal is a model.

**Found by** a developer, by reading.

**Cost.** Where there is no seal: one more file, a sync at each start, and a `touch` of a stopped server's files passes for a backup.

**A bug in that fix.** The number was synced with the seal. The independent checker's power cut writes each file anew, as it was when last synced or with zeros, so the folder then passed for a backup,
and a whole export failed. The number is no longer synced, and a file of zeros counts as empty (`Restore.SoIsOneWhoseFileNewestIsLostOrEmpty`, and the checker's story of a blackout).
