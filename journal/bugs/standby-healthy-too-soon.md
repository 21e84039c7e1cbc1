# A standby answered 200 before it had caught up, or while etcd refused its writes

**How it showed.** `broadcast`'s `/healthz` was 200 for some seconds after a start with an empty disk, and for 7 s after a cut. Under etcd's NOSPACE
alarm, or with a read-only user, it stayed 200 and no takeover came.

**Cause.** `/healthz` followed the badge, which waits 5 s for a complaint to last. And a standby only ever read from etcd.

**Fix.** A standby's `/healthz` goes by its own readiness at once. Each read is now a compare-and-swap that cannot succeed, which etcd refuses
whenever it would refuse a real one.

**Test.** "`mixcast origin` is healthy as a standby for as long as it could take over" and "a standby is unhealthy as soon as it could not take over",
in `tests/product/standby_health_test.mjs`.

**Found by** an outside review and an independent tester.

**Cost.** Each standby adds four entries a second to etcd's log, though no revisions. Not measured.
