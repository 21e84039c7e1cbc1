# An edge that had lost the origin answered with 200

**Found by:** the check of the audience's servers.

**How it showed:** Its HTTP streams got only clocks, and its playlist stood still, beside a healthy edge.

**Cause:** The web server could not tell its own outage from a pause of the event.

**Fix:** `FeedWatch` asks the trackers and other edges for the newest segment while no video comes. A server is cut off if that number keeps rising, or if it knows other edges and all hosts are silent.

Two simpler rules were rejected by reading. "No video for 3 s" would end every HLS player at an encoder's reconnect. "No tracker answers" would empty all edges at once when a lone origin restarts.
With one edge, a restart and a cut leave the same evidence. There new streams and new HLS players are refused. For an address that plays already, a CDN's too, the playlist stands still. A first version refused it after 30 s, or after 3 s with two trackers. A retest showed that FFmpeg then quit for good whenever the origins restarted. The simulator's edges do not ask.

The check of the fixes found that FFmpeg now quit if it started during a restart. So such a request is held for 30 s before it is refused.

**Test:** `product.edge_cut_off`, `relay.ServerWithoutVideo.*`, `relay.EventsAtAServer.AServerThatHearsNobody…`.
