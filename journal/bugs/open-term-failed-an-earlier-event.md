# An origin's death today failed the export of last week's event

**How it showed.** A pair ended a rehearsal. Hours later the origin died in the final. `export --event 1` then failed, and said that a replaced server may have published more before it.

**Cause.** To see whether an open term ran before the archive's first segment, its number was read as a time. Its term was guessed from that segment's birth, which is right only within about a day before it and an hour after.

**Fix.** The note's own term bounds the guess, and there is no guess if the archive has segments of that run.

**Test.** `Aging.AnOpenTermIsNoDoubtInAnEventThatWasEndedHoursBefore`. It was seen to fail without the fix.

**Found by** an independent tester.

**Cost.** None.

The same fault hid an open term at the archive's end, so that an export succeeded without 8 s that had been published. An independent tester showed that, and its script passes with this fix.
