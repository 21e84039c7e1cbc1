# The picture stopped for over 3 s when etcd's leader died with the origin

**How it showed.** With etcd's default timeouts the pause reached 4.6 s.

**Cause.** etcd needs up to 2 s for a new leader, and the winner then waited for a keyframe as long as after a quick takeover.

**Fix, in part.** After an exact splice it waits only for what is left of 2.5 s, and else goes on with the next frame. **No whole fix is possible:** the standby has one disk, so it may publish nothing before
etcd has recorded its leave, and a split vote keeps etcd away for 4 s. The flags in docs/standby.md make that 0.6 s.

**Test.** `Fitness.ATakeoverThatHasWaitedForEtcdWaitsForNoKeyframe`, and `KnownIssue.ATakeoverWaitsForEtcdToElectItsOwnLeader`.

**Found by** an outside review. **Cost.** Viewers then play further behind for a while. Not measured.
