# The partner undid a prune

**How it showed.** A small disk was pruned before the final. Its server fetched all of it back while on air, and died of a full disk.

**Cause.** What was not on the disk counted as missing.

**Fix.** A prune notes a floor. What lies below counts as held.

**Test.** `Notes.APartnerNeitherUndoesAPruneNorFollowsIt`, `Notes.AnEmptyDiskTakesItsPartnersFloor`.

**Found by** an independent tester.

**Cost.** One sync of the folder for each prune. Not measured.
