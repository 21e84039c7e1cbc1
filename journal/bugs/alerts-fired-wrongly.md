# Three alerts could not fire, and one fired in every break

**Found by** the check of the operator's tools.

**How it showed.** `MixcastNoInput`, `MixcastNotReached` and `MixcastViewersWaiting` never fired at Prometheus's default scrape interval. The first also ignored viewers by HTTP. `MixcastUnhealthy` fired between events and at a drained edge.

**Cause.** `rate(…[30s])` needs two samples in 30 s. The rules were only checked for their syntax. No metric told a rest from a fault.

**Fix.** The rules use the last two samples, and the new metric `mixcast_resting`. `/healthz` stays 503 in a rest, since load balancers go by it. Players of HLS are still not counted, and edges still lack the metric of `MixcastPoison`.

**Test.** `product.alerts` evaluates the rules at three intervals. `product.room_status` reads the metric.
