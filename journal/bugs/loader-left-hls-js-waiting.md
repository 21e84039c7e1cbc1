# hls.js got no answer if the loader failed

**Found by.** A review of the code.

**How it showed.** After an exception in the loader, such as a failed allocation, hls.js waited for ever.

**Cause.** Only the failures of hls.js's own loader were passed on.

**Fix.** Any other becomes a network error, which hls.js retries.

**Test.** `product.loader_parts`: "hls.js hears of any failure".
