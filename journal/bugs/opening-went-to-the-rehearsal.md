# A rehearsal held the final's kept opening

**How it showed.** It did if nobody had ended it.

**Cause.** All kept input after such an event counted as its tail.

**Fix.** [One walk](kept-input-in-wrong-event.md) puts clips and kept input in their events, and a long break parts them.

**Test.** `Kept.AnEventThatNobodyEnded*`.

**Found by** an independent tester.

**Cost.** Not measured.
