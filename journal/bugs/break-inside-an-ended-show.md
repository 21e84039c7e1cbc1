# A server that had left a show noted a break inside it, and events' numbers moved

**How it showed.** B died in a show, and A ended it. An hour later B ran a show alone. `archive events` then said 1 2 4 5, and after a prune 2 3 4 5, so `--event 2` gave the first show.
If the lone show was not ended, its export failed once the first was pruned.

**Cause.** B noted a break after its own last segment, and that note was copied and counted for good. And the lone show took the first one's end, which has a higher number, for its own.

**Fix, in part.** A break from which a stored run goes on in time does not count.
A pruned end does not end a lone run below it, unless End was pressed after that began.

**Open.** A server that runs a show before it has caught up still notes the break. Once the run that went on from there is pruned, nothing tells it from a true one, and later numbers rise by one.
Without that note they fall by one after a true break: noting it only at a prune was tried, and [taken back](true-breaks-were-not-counted.md). A note cannot be removed, since partners copy it again.
Nor does anything date a lone show once it is pruned. If retention takes one that nobody ended, later numbers fall by one. If the last chunk of the show before outlasts it, that show's number rises.
A lone show whose first chunk is pruned no longer shows that it ran alone, so an export can fail for the other's pruned end. Random histories found these (simulated).

**Test.** `Straying.EventsKeepTheirNumbers...` and `Straying.ABreakFromWhichAnother...` fail without the fix. Their checks of numbers after such a prune are expected to fail, as are those of `Straying.ALoneShowThatNobodyEnded...`, `Straying.ItKeepsItsNumberAlso...` and `Straying.WhatIsLeft...`.

**Found by** an independent tester. **Cost.** None.
