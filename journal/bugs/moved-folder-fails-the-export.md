# A folder that is moved after a stop with leave fails the export

This was mended later, and its test is now a plain one. The rest tells what was thought at the time.

**How it showed.** An origin with one disk was stopped, and its folder moved to another file system before End. The export failed, though it was whole.

**Cause.** Only the disk that stood for a term may close it, and [a copy is another disk](backup-copied-over-a-folder.md).

**No fix.** We worked out closing the term at the clean stop, which would mend this. But backups are taken at just such stops. The server may then start again, and be ordered on in a term that nobody else hears of.
If that backup is put back, only the open term makes the export fail for what was published meanwhile. The two folders are alike to the byte, and so is all that the partner and etcd know, so no rule can pass one and fail the other. We keep the false alarm.

Another tester showed the same without leave, for a folder that is copied before its term's first segment or in mid-event. One that is put back after it published the opening by order looks the same.

**Test.** `Proof.AFolderThatIsMovedAfter...` and `...MovedBefore...`, which are expected to fail.

**Found by** an independent tester.

**Cost.** None.
