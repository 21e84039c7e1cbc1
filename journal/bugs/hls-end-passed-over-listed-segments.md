# An End passed over listed segments that could not be had

**Found by.** A test with ordinary packagers, in passing.

**How it showed.** With every segment refused, End was 200.

**Cause.** A segment is given up only when a later one comes, and none did.

**Fix.** At an End, one that has failed for 1 s is lost.

**Test.** The last story of `product.hls_ledger`.
