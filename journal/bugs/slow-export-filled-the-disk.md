# A slow export filled the disk of a show with `--keep-mb`

**Found by** the check of the operator's tools.

**How it showed.** With `--keep-mb 10` on a disk of 16 MB, an export that was read in real time made `broadcast` exit for want of room.

**Cause.** An earlier fix has an export hold its files open, and a prune only unlinked them.

**Fix.** While under 128 MB are free, a prune empties what it removes.

**Cost.** Such an export fails, and says that a part was pruned.

**Test.** `Spool.AnExportHoldsNothingThatIsPruned…`.
