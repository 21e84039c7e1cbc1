# The export had segments that no server had announced

**Found by** a reading of the code, and shown by a test of the core's record.

**How it showed.** The standby and etcd were paused for 1 s, and the primary was killed while it waited for them. The successor went on from 15 segments without a `published` line.

**Cause.** [The first fix](stored-and-never-announced.md) covered only a server that follows itself. It chose "at most once" for the lines of both servers together.

**Fix.** At least once, and at most once at each server. A primary already tells its partner of each push, after that segment's line. The partner keeps the last such number in `announced`, and at a takeover it writes the lines from there on, with `"inherited":true`.
That entry had rejected heartbeats for this, since they are 50 ms apart. The word of a push follows its line at once, so a line repeats only if the kill or the cut comes between the two, or if the segment was too old to be pushed.

**Left.** A server that has heard of no line since its machine's boot, or runs on a copy, writes none for what it inherits (`Announced.AreThoseThatARebooted…`, expected to fail). Of a rest of over 1,000 segments, only the last 1,000 get one, since a longer read would hold up the failover.

**Tests.** `Announced.*` and `product.unannounced`.

**Cost.** With `--events`, a standby writes that file for each segment, without a sync. A program that merges both servers' lines must allow for an inherited one that it has seen.
