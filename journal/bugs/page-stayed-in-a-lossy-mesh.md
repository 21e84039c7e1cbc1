# A page stayed in a mesh that kept losing pictures

**Found by** a benchmark on a busy machine.

**How it showed.** Pages in the mesh lost 13 to 64% of their pictures, while pages on the HTTP stream lost none.

**Cause.** The page turned to the stream on silence or a long hole. A mesh that skips and goes on within a second shows neither.

**Fix.** Three breaks in 20 s open the stream for 30 s, and for twice as long each further time. Breaks on a full downlink do not count, since a second source would make them worse.

**Test.** `product.page_recovery`, with a made-up viewer. The benchmark was not run again, so it is not shown that this was its only cause.
