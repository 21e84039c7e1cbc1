# A waiting page was counted twice

**Found by** the check of the screens.

**How it showed.** Three pages that waited for the encoder were six viewers.

**Cause.** A page told the HTTP server that a tracker counts it only if it had neighbors, and only in its request, which comes before its viewer.

**Fix.** After 10 s without video, being heard by any host counts, and the page requests again when that changes.

**Test.** `product.page_recovery`.
