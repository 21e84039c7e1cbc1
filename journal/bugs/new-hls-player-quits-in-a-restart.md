# An HLS player that starts while a lone origin restarts quit

**Found by** the retest of the fixes for servers.

**How it showed.** FFmpeg started 6 s into a restart of 12 s, got 503 after 2 s, and exited, at a sole edge and at a relay. It used to wait and play.

**Cause.** It is a cost of [refusing new players a stale playlist](cut-off-edge-answered-200.md). A server that hears no tracker holds their request for only 2 s.

**Fix.** The request is held for 30 s. That left the restarted origin's own site, which refused players for the 3 s until it had three chunks. Any server now holds such a request while video comes in.

**Test.** `product.hls_restart` starts a player each second of a restart, at a relay, a sole edge and the origin.
