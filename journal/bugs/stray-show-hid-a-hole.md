# After a lone show in lower numbers, an export succeeded with half of the show before

**How it showed.** A was killed in a show, and B ended it. An hour later A ran a show without `--partner`. Once either server's chunk of the first show was lost, `--event 1` succeeded without it.
After a prune of its beginning, `--event 2` gave that show, and a time into it counted from what was left.

**Cause.** An event answered for the numbers beyond the next lower end or break, and the lone show's end lies between the first show's two terms. Without the later term, nothing showed that the lone show was out of order.
After a handover, a lost end was named only before the segment that follows it, which may lie behind another show.

**Fix.** Ends and breaks bound and count events in the order of time. A lost or pruned run keeps its place in that order, by the time in its number or that of its end. A lost end is a hole at its own event.
What follows a hole in a lone run counts as lone too, or it would join the lone show before (found by random histories, simulated).

**Test.** `Straying.TheFirstShowAnswers...`, `Straying.NoTimeCounts...`, `Straying.ALoneShowThatHasLost...` and `Straying.NorDoesAShowThatWasHandedOver...` fail without the fix.

**Found by** an independent tester. **Cost.** A number tells a time only up to whole terms. So a wholly lost later show may pass for the rest of one that nobody ended, whose export then fails too.
