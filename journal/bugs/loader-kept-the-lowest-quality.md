# A player with the loader never climbed again

**Found by.** A test of players, with real browsers.

**How it showed.** 45 s after its line had become wide, hls.js still had the lowest quality.

**Cause.** While the mesh served, hls.js was told the CDN's last speed for ever, and Shaka nothing.

**Fix.** Both are told the last reading, and [that is renewed](../loader-and-the-line.md) while it may hold the player down.

**Test.** `product.loader_parts`: "below the highest quality…".
