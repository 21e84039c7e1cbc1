# A repeated End said 200 for a match that no longer exported

**Found by** the retest of the fixes for events.

**How it showed.** End was 200. Then a partner's recording with the same ordinal arrived, and the export failed, but End stayed 200. It did so too after the match's files were removed.

**Cause.** A verdict without holes was kept for the life of the process.

**Fix.** A repeated End reads the match again. A verdict counts only for 1 s, or for ten times as long as its read took, and only until a marker comes. Without that time, a caller who pauses between requests would never get the verdict of a read of over 15 s. News of a replaced stream key voids it too.

**Not chosen.** Comparing the catalog with that of the last read. It does not show damage.

**Cost.** A repeated End of a long match can be 202 while it reads.

**Test.** `product.end_verdict`, "is not confirmed again once the match has been lost".
