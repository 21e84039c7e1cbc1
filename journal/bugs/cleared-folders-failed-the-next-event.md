# After an ended rehearsal, a pair's new folders failed `--event last`

**How it showed.** Both folders were cleared, and the key and etcd stayed. The real event's export had every frame, and said that its beginning was missing.

**Cause.** Its first segment names the rehearsal's last, which etcd knew of. The note that an event had ended there had gone with the folders.

**Fix.** If etcd says that the holder has stored the end, a server with an empty disk writes the same note. That excuses nothing: an export without `--event` still names the rehearsal as missing. [Without an end](../false-failures.md) no rule is safe.

**Test.** `Terms.AnEndedRehearsalIsAnotherEventInNewFoldersToo`. Seen to fail in a build with the fix taken out.

**Found by** an independent tester.

**Cost.** None to measure.
