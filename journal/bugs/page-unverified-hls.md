# The page fell to unverified HLS for good, and played a stranger's

**How it showed.** After a cut of 17 s a page that had played from the mesh went to HLS, and stayed there over 6 s behind. A link edited to name a stranger's site as its relay played that site's video under the event's title.

**Cause.** A silent WebSocket was taken for a blocked one, the move to HLS had no way back, and its sites came from the link.

**Fix.** HLS comes only from the `fallbacks` in `event.json`, and only while no way has ever connected. The route runs on beside it, and takes over when it plays.

**Test.** `product.true_picture`: "an edited link gets no HLS from a stranger's site", and "the page leaves HLS as soon as a verified way plays".

**Found by** an outside review.

**Cost.** A page on another web host needs `fallbacks` in its `event.json` to use HLS. One that has connected and then moves to a network without WebSockets must be reloaded.
