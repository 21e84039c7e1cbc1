# An open term was dated a day early after a handover

**How it showed.** Only in tests, which were written from a reading. A gap in the show of 27.8 hours before failed its export. A gap in what a replaced origin had published beside the term did not.
And where that origin had ended the event, `--event N` succeeded though the open term may have gone on; `last` and the whole export failed rightly.

**Cause.** The note's number was read as one of the open term, but after a handover it is an earlier term's. The doubt at the end was filed under that number, which lies beyond the event's own.

**Fix.** The term is taken from a stored segment of that run, or else from the birth that it is compared with. The doubt at the end also counts for the event beside which the term ran.

**Test.** `Aging.AnOpenTermThatWasHandedOver...`, `Aging.ButItIsInAGap...` and `Aging.AnOpenTermBeside...` fail without it.

**Found by** an independent reviewer, and a developer. **Cost.** None.
