# A server that had pruned never copied a later show

**How it showed.** One server pruned a trial. The other, which had missed a term, then ran the final alone. The first never copied that, said 200, and its export succeeded without it.

**Cause.** A floor reached to the next chunk, and so over a whole term's unused numbers. All below it counted as held.

**Fix.** Where numbers jump, a floor covers only those that the earlier term could have used by the next chunk's birth, and whatever that chunk names. The next floor begins beyond the jump.

**Test.** `Aging.AFloorLeavesOutTheNumbersOfAShowThatIsYetToCome` and `Aging.WhatWasLostGoesWithWhatFollowsIt`. The first was seen to fail in a build with the fix taken out.

**Found by** an independent tester.

**Cost.** One more empty file for each term that is pruned.
