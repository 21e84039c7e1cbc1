# One late echo makes a browser think its uplink narrow

**How it showed.** `product.watch_page` failed in CI under the sanitizers, with no log. On too few cores it nearly always fails: a browser skips, or waits up to 53 s for a place.

**Cause.** There are two. The test takes over four cores, but claimed four, and ran beside six others. And in `RateRamp`, one reading of a queue cuts the rate to what has been proven,
which is only what neighbors had asked for. We saw 39 ms, once, cut 2,000 kbit/s to about 750. Then little is asked, so little is proven, and it hardly recovers. The test's origin cannot make up for that.

**Tried and failed.** We cut only after two such readings in a row. Eight simulated seeds held, with 20 ms more at the p99. But with real browsers, of which 30% of the CPU was taken away in bursts,
the story with two trackers then skipped in 3 runs of 3, against 1 of 3 before. We did not find out why, and took it back.

**What we did.** A single reading cuts only if the browser had been sending at 60% of its rate or more just before. A queue that stands still cuts.
An idle browser pads at its rate for 400 ms at a time while it believes in under 0.75 streams, so a rate too low to win receivers recovers.

Padding up to two streams was tried first (simulated). With 40 browsers at 6 Mbit/s it took the median start from 4.0 to 3.4 s over four seeds, but on
`browsers-bench.toml` from 2.2 to 2.6 s over six, probably because the padding shares new SCTP windows with the joiner's orders. A busy browser needs none: the median
believes in 0.75 of its line 3 to 6 s after its start, and in 0.9 from then on.

**Test.** `RateRamp.OneLateEchoCostsNothing...`, `FindsItsLineWithinSeconds...` and `RecoversFromARate...`.

**Found by** the project's own test.
