# HLS was mute while audio came over 1 s late

**Found by:** the check of clients.

**How it showed:** With audio steadily 1.3 s behind its pictures, HLS had only its last second.

**Cause:** Silence kept up with the pictures, so each real frame came for a time that was filled already.

**Fix:** No silence is added while real frames arrive. Only the excess over 1 s is lost, once.

**Test:** `relay.HlsChunks.AudioThatComesSteadilyLateIsHeard`.
