# HLS players froze when a rung or MP3 stopped, or a ladder began

**Found by:** the check of inputs.

**How it showed:** Chromium's player showed no picture for the rest of the event.

**Cause:** A dead rung's chunks had no pictures. Only AAC was filled with silence. And a media playlist's address turned into a master's.

**Fix:** A playlist borrows the nearest rung's chunks, under names of their own, since servers may differ in what they have. An address keeps the kind of playlist that it plays. Always serving a master would have changed the address of one quality's playlist. A second player at that address then got only the top rung, so players are also told apart by `User-Agent`. That stays open for one of the same make, and behind a cache, whose one answer must suit the earlier players. Telling them apart by connection was rejected: a browser or proxy that opens a new one would kill an earlier player.

**Test:** `relay.HlsChanges.*`, `relay.HlsChunks.Mp3ThatStops…`.
