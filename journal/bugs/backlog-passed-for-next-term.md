# A server that started could depose the origin for a term that never was

**How it showed.** In the simulator a term was replaced that nobody had held.

**Cause.** A segment's term is read from its number and its birth. A term's first segments were born before it began, and so passed for the next term's. A server whose disk ended with one of those
told its partner of that term, and the origin stepped down.

**Fix.** `term_of()` allows for an hour of waiting.

**Test.** `Terms.AStandbyThatHoldsOnlyATermsBacklogDeposesNobodyWhenItStarts`.

**Found by** a reader of the code, and the simulator. **Cost.** None.
