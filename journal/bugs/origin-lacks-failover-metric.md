# `origin` had no metric of its failover

**How it showed.** The alerts that use `mixcast_failover_missing` and `mixcast_origin_acting` could not fire for `mixcast origin`.

**Cause.** Only `broadcast` added those metrics, and `mixcast_origin_term`.

**Fix.** They have moved to the gauge that both roles share.

**Test.** `StandbyGauge.TheGaugeOfAnyOriginTellsOfItsRoleAndOfFailover`.

**Found by.** An independent tester.

**Cost.** Not measured.
