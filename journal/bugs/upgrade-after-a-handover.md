# An upgrade after a handover failed the event's export

**How it showed.** A pair that had handed over under 4699904 was upgraded in mid-event. The export was whole, but failed.

**Cause.** An older folder's term is closed at its first start. That was read from the numbers, which a handover leaves in the earlier term.

**Fix.** The terms up to that in `KEY.used` are closed too, if the folder holds the segment that it names. The tester's script then exported with success.

**Test.** `Restore.AnEarlierVersionsFolderCloses...`.

**Found by** an independent tester.

**Cost.** None known.
