# `product.relay` failed now and then

**How it showed.** Under the sanitizers, in one run of CI, not all of its 24 viewers came to play within 40 s.

**Cause.** Most likely a starved host, since that run left no trace. The test starts 26 programs, which use 1.7 cores when calm, while twenty other tests start their encoders and browsers. With three of it and three simulations on three cores, it failed the same way in 9 of 22 runs. In the traces that we read, the relay was over a second behind in reading, so every lease lapsed. A single stall of 2.5 s is recovered from.

**Fix.** It runs alone, and every other product test claims four cores, not two. Its limits and workload are the same. Giving the origin's seeds only to those who upload did not help on a starved host, so we left that.
Two tests could also draw the same loopback network, which each now reserves.

**Test.** The test itself.

**Found by.** Our own CI.

**Cost.** CI takes a little longer.
