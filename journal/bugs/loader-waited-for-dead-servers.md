# The loader waited 3.8 s for dead servers

**Found by.** A test of players, with real browsers.

**How it showed.** It asked the CDN with 1.4 s of buffer. If that took 2.2 s, the picture stood for 0.8 s.

**Cause.** The frame posts each picture again at its turn to play, 2.5 s later, and that counted as life.

**Fix.** Only a new picture counts. With a short buffer, a request also stops waiting once the mesh falters. The CDN was then asked 0.5 s after the servers' death.

**Test.** `product.loader_parts`: "pictures that only have their turn…" and "a mesh that falters…".
