# A standby that was forced on air used HLS numbers again

**Found by:** the record check.

**How it showed:** The successor and an edge listed one chunk under numbers that were three apart.

**Cause:** The successor counted on from the last mark that it had copied.

**Fix:** If births pause for over 1.5 s at a takeover, it passes over as many numbers as could have been used. Servers list them as gaps. Beyond 13 s it goes by the last chunk length, or 1 s, so shorter chunks can still defeat it.

**Test:** `relay.HlsNumbers.ASuccessorThatHasMissedChunks…`.
