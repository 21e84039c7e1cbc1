# An edge was healthy at the End of an event without video

**Found by** the check of the clients' record.

**How it showed.** The edge's `/healthz` said 200 "ok" for about a second after such an End.

**Cause.** The edge counted any verified segment as video. An event's end is a segment too, without media.

**Fix.** Only segments with media count. Viewers and relays count what they play, which an end never is.

**Test.** `product.edge_health`.
