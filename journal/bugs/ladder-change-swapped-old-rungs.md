# A change of the ladder gave old video other names

**Found by:** the check of the audience's servers.

**How it showed:** After a restart without the middle rung, a final slice and an immutable chunk of `low` went from 90 lines to 144.

**Cause:** Rewind and HLS applied today's names to old video, by position.

**Fix:** A slice takes the label in its own video, or else the names of its own time. HLS keeps each rung's chunks by name, and only its incoming pieces by number.

**Test:** `past.Past.ARestartWithOtherRungsChangesNoOldSlice` and `relay.HlsLadder.ARungKeepsItsChunksWhenItsPlaceInTheLadderChanges`.
