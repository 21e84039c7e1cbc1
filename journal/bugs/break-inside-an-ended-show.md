# A server that had left a show noted a break inside it, and events' numbers moved

**How it showed.** B died in a show, and A ended it. An hour later B ran a show alone. `archive events` then said 1 2 4 5, and after a prune 2 3 4 5, so `--event 2` gave the first show.
If the lone show was not ended, its export failed once the first was pruned.

**Cause.** B noted a break after its own last segment, and that note was copied and counted for good. And the lone show took the first one's end, which has a higher number, for its own.

**Fix, in part.** A break from which a stored run goes on in time does not count. Before a lone run in a term's numbers, the break is noted only when a prune takes the segment, and if no run goes on from it.
A pruned end does not end a lone run below it, unless End was pressed after that began.

**Open.** A server that prunes before it has caught up, or runs a show with `--partner` while that is away, still notes the break. Once the show is pruned, nothing tells it from a true one, and later numbers rise by one.
Without that note they would fall by one after a true break, and a note cannot be taken back, since partners copy it again.
Nor does anything date a lone show once it is pruned. If retention takes one that nobody ended, later numbers fall by one. If the last chunk of the show before outlasts it, that show's number rises.
A lone show whose first chunk is pruned no longer shows that it ran alone, so an export can fail for the other's pruned end. Random histories found these (simulated).

**Test.** `Straying.EventsKeepTheirNumbers...` and `Straying.ABreakFromWhichAnother...` fail without the fix. The latter's last check is expected to fail, as are that of `Straying.ALoneShowThatNobodyEnded...` and `Straying.WhatIsLeft...`.

**Found by** an independent tester. **Cost.** Without the note, such a lone show's export fails too if the segment before it is lost. If a partner had gone on from that segment and it is pruned, the lone show takes only local times.
