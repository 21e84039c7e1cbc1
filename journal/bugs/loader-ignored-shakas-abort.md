# Shaka could not abort a request that waited for the mesh

**Found by.** A review of the code.

**How it showed.** A seek or a switch during a wait had to sit that out.

**Cause.** The request filter returned a plain promise.

**Fix.** It returns an operation that Shaka can abort.

**Test.** `product.loader_parts`: "Shaka can abort…".
