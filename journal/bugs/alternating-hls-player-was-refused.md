# An HLS player that alternated between edges was refused

**Found by:** the check of the audience's servers.

**How it showed:** Behind one host name, the second edge answered 403.

**Cause:** A session lived in one edge's memory. Had both known it, both would have claimed its seat, which counts as sharing.

**Fix:** A folder's name carries its ticket's claims and a MAC over them and the player's site, so any server takes it up. A server claims the seat alone only if the player takes over four fifths of the chunks there. Two plain players still do that. Altered ones at one address can now get most of a stream from each edge, but they could pass one on anyway.

**Test:** `product.edge_balanced`, `relay.HlsSessions.AnyServerWithTheKey…`, `…OnlyAPlayerThatTakesEveryChunk…`.
