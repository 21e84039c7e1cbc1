# HLS players froze when a rung or MP3 stopped, or a ladder began

**Found by:** the check of inputs.

**How it showed:** Chromium's player showed no picture for the rest of the event.

**Cause:** A dead rung's chunks had no pictures. Only AAC was filled with silence. And a media playlist's address turned into a master's.

**Fix:** A playlist borrows the nearest rung's chunks, under names of their own, since servers may differ in what they have. An address keeps the kind of playlist that it plays. Always serving a master would have changed the address of one quality's playlist. A second player at that address gets only the top rung.

**Test:** `relay.HlsChanges.*`, `relay.HlsChunks.Mp3ThatStops…`.
