# A page that lost UDP never tried `broadcast`'s WebSocket

**How it showed.** UDP was blocked in mid-event, and TCP still worked. For the 60 s that it was watched, the page drew nothing and said that there was no need to reload.

**Cause.** That tunnel is only for pages that reach no tracker, and a page counted as connected for good once it had reached one.

**Fix.** It counts as connected while it has heard any host in the last 8 s. That alone left a page with WebCodecs waiting on the stream of the viewer that it had left,
as a second tester found, so the player now opens its stream afresh at every move.

**Test.** In `product.watch_page`, "a page that loses UDP in mid-event...".

**Found by.** An independent tester.

**Cost.** In an outage of the origin, pages also try its WebSocket, and go back to the mesh when that answers.
