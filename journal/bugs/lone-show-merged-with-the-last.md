# A show with lower numbers was merged with the one before

**How it showed.** When a standby that had missed a term ran a show alone, `--event last` gave that show and the one before it.

**Cause.** The list of events took numbers to rise with time.

**Fix.** An event ends where the numbers leave its range either way, and events are counted as they were held.

**Test.** `Proof.EventsAreNumberedInTheOrder*`.

**Found by** an independent tester.

**Cost.** Not measured.
