# After an ended rehearsal, a pair's new folders failed `--event last`

**How it showed.** Both folders were cleared, and the key and etcd stayed. The real event's export had every frame, and said that its beginning was missing.

**Cause.** Its first segment names the rehearsal's last, which etcd knew of. The note that an event had ended there had gone with the folders.

**Fix.** If etcd says that the holder has stored the end, or the key's mark names it, as after a lone origin's event, that first segment says that it follows an end.
A first fix wrote the note itself. By reading, partners would have copied it, and it would have moved their events' numbers. Neither excuses anything: an export without `--event` still names the rehearsal as missing. [Without an end](../false-failures.md) no rule is safe.

**Test.** `Terms.AnEndedRehearsalIsAnotherEventInNewFoldersToo` and `Terms.AnEmptyDiskKnowsOfTheEndInItsKeysMark`, which were seen to fail without the fix.

**Found by** an independent tester.

**Cost.** None to measure.
