# A hole in a backup passed for pruned

**How it showed.** A folder with `--keep-mb` was copied into one backup now and then, once too late. The backup's export had 139 of 360 frames, with a hole in the middle, and succeeded.

**Cause.** Every missing number below the floor was excused, wherever it lay.

**Fix.** A floor counts only below the lowest of its numbers that is there. So that no stray segment is, the copy of a rotten record goes with its chunk, and a late copy of what is pruned is not stored.

**Test.** `Aging.AFloorExcusesNoHoleBehindWhatIsPutBack` and `Aging.TheCopyOfARottenRecordGoesWithItsChunk`. Seen to fail in a build with the fix taken out.

**Found by** an independent tester.

**Cost.** In such a backup, a later event whose beginning was pruned fails its export too.
