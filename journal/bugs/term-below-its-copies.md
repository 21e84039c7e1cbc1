# A server took a term below that of its own copies

**How it showed.** In 2 of 2,000 harsh schedules (simulated), a server with an empty disk got copies over TCP while it heard no heartbeat, and etcd was wiped. It took term 1, so its numbers fell.

**Cause.** The highest term was taken from the disk only at the start.

**Fix.** The copies count too.

**Test.** `Terms.OneIsAboveThoseOfAllCopies`.

**Found by** the failover simulator. **Cost.** None.
