# A second of kept input was left out between two servers' parts

**How it showed.** In harsh schedule 6275 with snapshots (simulated), a restarted server had read a second that nobody published, just as the timestamps began again. The export succeeded without it.

**Cause.** The timestamps could not place it, so its births had to. They were moved back by as much as this input was later than the *successor's*, and then compared with the *predecessor's* last frame.

**Fix.** They are no longer moved back for that comparison.

**Test.** `Failover.TimestampsThatBeginAgainDoNotCost...`.

**Found by** the failover simulator. **Cost.** None that a test shows.
