# A narrowing line stalled only with the loader

**Found by.** A test of players, with real browsers.

**How it showed.** The line fell to twice the lower variant. The picture stood for 17 to 22 s of 45, and for none without the loader.

**Cause.** The viewer kept the old rung, which filled the line, so the CDN's answers and the notices of the new rung came late.

**Fix.** The viewer [makes way, and joins only a line with room](../loader-and-the-line.md).

**Test.** `product.loader_parts`: "a mesh that falters…", "neither a slow CDN…", "the mesh is joined only once…" and "a mesh that has made way…".
