# A late write took a leave back, after etcd had been wiped

**How it showed.** In one of 5,000 schedules (34001835, simulated, with earlier code), an origin published from one disk while etcd's record gave it no leave.

**Cause.** A swap compared only the revision, and revisions come again after a wipe. In that schedule writes are held up for 2 s, etcd is wiped, and the origin gets its leave at just the revision
that those writes expect. We read that from the schedule, and did not run the earlier code again. The test does the same by hand.

**Fix.** A swap compares the value too.

**Test.** `TwoDisks.AWriteFromBeforeEtcdWasWiped...`.

**Found by** the failover simulator. **Cost.** Each write to etcd carries the old value too.
