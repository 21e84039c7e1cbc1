# An edge took the past from itself

**Found by:** the check of the audience's servers.

**How it showed:** With a tracker on its machine, an edge served the replay 25 s after `broadcast` had stopped, and the old event's head for 6 to 12 s of the next.

**Cause:** Each tracker's host counted as an origin, so the edge refreshed its head from its own cache. Nothing compared a head with the beacon.

**Fix:** An edge that guesses its origins asks with `origin=1`, which only a server with the archive answers. A server drops an ended head once a later run is on air. One server's 404 no longer ends the search.

**Test:** `past.PastSite.AnEdgeDoesNotPassForAnOrigin` and `past.PastSite.AReplayIsGoneOnceTheNextEventIsOnAirThoughAnOriginStillOffersIt`.
