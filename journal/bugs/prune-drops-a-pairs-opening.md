# Pruning the rehearsal took the opening off the final

**How it showed.** On a pair, the final's first 5 s were only kept. After a prune of the rehearsal, the export lacked them, and succeeded.

**Cause.** Kept input from a pruned time is left out. With partners it names no segment before it, so all that lay before the first segment passed for that.

**Fix.** It stays if the last pruned segment ends an event, and no end has come since it was read.

**Test.** `Kept.APruneTakesWhatWasKeptOfItsTimeButNotAPairsNextOpening`.

**Found by** an independent tester.

**Cost.** None.
