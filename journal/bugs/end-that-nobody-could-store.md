# An End that no server could store was lost

**How it showed.** B had replaced A, and was down too. End was pressed at A, which was back but lacked B's part. The next show then ran on as the same event:
`export --event 1` succeeded with both. So it was if End was pressed at a standby and both servers were stopped at once.

**Cause.** Only an acting origin that wanted the end stored it. The next winner read in etcd that the event had ended, began another, and so erased the only trace.

**Fix.** A winner that finds the organizer's End in the record, and on no disk, stores it before its first segment. The record now has the time of that End, which places kept input.
It keeps that until something follows, in case the winner dies too. The winner's input says nothing of the old event, so its partners' open terms are noted as ahead.

**Open.** The End is [not stored](owed-end-split-a-later-show.md) if anything was published over 2 s after it, as by a server without partners. Shows that are under 30 minutes apart then stay one event.
The winner knows only the newest number, and not where the ended show stopped. The last check of `End.ThatIsOwedIsNotStoredInside...` is expected to fail.

**Test.** `End.ThatNobodyCouldStore...`, `End.ThatIsOwed...`, `End.ThatTheOriginWrote...`, `End.ThatIsStoredSoLate...`, and `product.standby_end` on real processes.

**Found by** an independent tester.

**Cost.** One more field in etcd's record. After such an End, the export fails until every origin that was replaced has been back.
