# A server with an empty disk took over before it had caught up

**Found by** the failover simulator, harsh seed 200004232.

**How it showed.** Its partner's disk hung, with 12 s of published segments yet to store. The server took over without them (simulated).

**Cause.** Once every partner answers, a server stops waiting for what etcd knows of and no disk has. It looked only at what they had stored. We had argued that no packet could tell of the backlog, which was wrong: each heartbeat's receipt has the highest number that was handed to the disk.

**Fix.** It goes on waiting while a partner has such a backlog beyond its own disk.

**Cost.** If that disk hangs for good, the server must be forced on air.

**Test.** `EmptyDisk.WaitsForWhatAPartners…`.
