# An export succeeded without what a lost disk had published

**How it showed.** An origin published alone, with etcd's leave, and then came back with an empty or old disk. Once the servers were level, the mark went,
and the export succeeded across the gap. `failover --harsh` objected to 41 of 300 schedules (simulated), 39 of them for this.

**Cause.** Being level with a partner was taken for its word that it had published no more, though it had forgotten. etcd's record shows only how far the last renewal came.

**Fix.** Terms are accounted for in notes (`standby/term_notes.h`). A successor notes the term that it replaces as open. Only the disk that stood for it closes it, and a disk is known
by the birth time of a file, which a backup that is put back does not keep. While a term is open, every gap in the stream is a hole, up to the moment at which its server was back.
A successor whose input is late, or has stopped, does not vouch for its end while an origin with leave may go on.

A tester then found that a term which was left open just at an end failed the next event (`Proof.AnOpenTermIsADoubtOnlyInItsOwnEvent`).

The same tester got past it with a disk that had lost its tail, and with a winner that died before it noted anything, and drew a false alarm from a try without input. Those are mended, the last only if the try was ended: to excuse any record without a segment let real losses through in 2 of 300 harsh schedules.
[A backup that is copied over the folder](backup-copied-over-a-folder.md) got past it too.

[The checker's journal](lenient-failover-checker.md) has what was mended later, and the losses that leave no trace.

**Test.** `Terms.*`, `Proof.AGapIsAHoleWhileATermIsOpen`, `HarshFaults.BreakNoPromise`. The simulator now also objects to an export that fails though nothing is lost.

Each rule was later taken out alone, and a test failed. Three of those tests had to hide the origin from its audience first, since viewers now give the loss away too.

**Found by** an outside review. **Cost.** One sync before a takeover, which overlaps the wait for the origin's silence, and about four empty files for each term. If a disk is lost at a takeover,
a frame that the encoder skips before that server is back fails the export for good.
