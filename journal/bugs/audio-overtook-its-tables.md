# Audio that joined a ladder came before the tables that name it

**How it showed.** The export of such an event failed, even with `--accept-holes`.

**Cause.** `RungMerger` and `KeyframeAligner` keep tables back for the next picture, and let audio pass meanwhile.

**Fix.** Both write changed tables before any packet that needs them.

**Test.** `Merging.ANewTrackDoesNotOvertake…` and `KeyframeAligner.ANewTrackDoesNotOvertake…`.

**Found by** the check of inputs and ladders.
