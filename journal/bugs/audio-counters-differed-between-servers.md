# Chunks differed between servers after one had added or dropped audio

**Found by:** the record check.

**How it showed:** A former primary that acted again served the same frames as an edge under the same names, with other bytes.

**Cause:** By reading: the audio's continuity counters were shifted for good by the packets that this server had added or left out.

**Fix:** The encoder's counters stay. A packet with the discontinuity indicator precedes the first after silence. Chunks that hold silence can still differ at a server that joined during it.

**Test:** `relay.HlsChunks.SilenceThatOnlyOneServerHasAdded…`.
