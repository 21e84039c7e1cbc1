# An edge kept viewers that it could give no video

**Found by:** the check of the audience's servers.

**How it showed:** An edge that was cut off from the other servers left its viewers without a picture for 55 s, beside a healthy edge. Joiners that could not reach the only edge had none after 40 s, although the origin had room.

**Cause:** Viewers judged an edge by whether it answered. The tracker referred every request while any edge reported room.

**Fix:** A viewer moves to its backup shard once that has had the stream for 2 s and its own edge has not. The edge cannot decide this: to it, a cut looks like the origin's death, after which no mesh should be broken up. A tracker admits a viewer that has kept asking for 7 s. That needs no new message.

**Test:** `product.edge_cut_off` and `tracker.Referrals.AJoinerThatCannotReachTheEdgeIsAdmittedToTheOriginsMesh`.
