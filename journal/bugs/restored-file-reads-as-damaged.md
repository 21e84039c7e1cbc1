# A whole file from a backup made the export fail

**How it showed.** A chunk was put back from a backup that was taken while the origin idled. Every frame was there, yet `export` said that the chunk was damaged.

**Cause.** An open chunk has zeros ahead of its records. In any chunk but the newest, those passed for a lost segment.

**Fix.** They do not, if a later segment names the chunk's last one as the one that it follows.

**Test.** `Proof.ZerosAtAChunksEndAreDamageUnlessTheChainShowsThatNothingFollowed`.

**Found by** an independent tester.

**Cost.** None.
