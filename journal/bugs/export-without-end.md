# An export succeeded without a damaged or lost end

**How it showed.** With the newest file cut, lost or rotten, `export` and `list` exited 0 and said nothing.

**Cause.** Any end of the newest chunk passed for a torn write, and nobody checked the end's mark.

**Fix.** An archive must hold every number that a note or the file `newest` names. `list` walks the chain too.

**Test.** `Proof.AnEventAnswersForItsEnd`, `Proof.TheLastEventIsNotTheOneBeforeALostOne` and `Harmed`.

**Found by** an independent tester and an outside review.

**Cost.** `list` now exits 1 on a hole, unless it has `--accept-holes`.
