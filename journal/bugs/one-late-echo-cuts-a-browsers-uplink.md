# One late echo makes a browser think its uplink narrow (open)

**How it showed.** `product.watch_page` failed in CI under the sanitizers, with no log. On too few cores it nearly always fails: a browser skips, or waits up to 53 s for a place.

**Cause.** There are two. The test takes over four cores, but claimed four, and ran beside six others. And in `RateRamp`, one reading of a queue cuts the rate to what has been proven,
which is only what neighbors had asked for. We saw 39 ms, once, cut 2,000 kbit/s to about 750. Then little is asked, so little is proven, and it hardly recovers. The test's origin cannot make up for that.

**Tried and failed.** We cut only after two such readings in a row. Eight simulated seeds held, with 20 ms more at the p99. But with real browsers, of which 30% of the CPU was taken away in bursts,
the story with two trackers then skipped in 3 runs of 3, against 1 of 3 before. We did not find out why, and took it back.

**What we did.** The test runs alone, with the same limits. That does not mend the ramp.

**Test.** `RateRamp.NorDoesOneLateEcho...` is expected to fail.

**Found by** the project's own test.
