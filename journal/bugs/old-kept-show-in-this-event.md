# Last week's kept show came in front of the final

**How it showed.** A rehearsal that had only been kept a week before was in the final's export.

**Cause.** All kept input before an event's first segment counted as its opening.

**Fix.** [One walk](kept-input-in-wrong-event.md) puts clips and kept input in their events, and a long break parts them.

**Test.** `Kept.AShowThatWasOnlyKeptLongAgo*`.

**Found by** an independent tester.

**Cost.** Not measured.
