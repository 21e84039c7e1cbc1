# An edge glued the next event's video into the last one's chunk

**Found by:** the second check of the audience's servers.

**How it showed:** An edge that was away for 8 s across an End and a Begin served the old open chunk under its plain name, with video of the next event at its end.

**Cause:** A new term that was first seen between keyframes counted as an exact splice with other timestamps, however much later it was born.

**Fix:** That holds only within 3 s. Later, only timestamps that go on prove a splice.

**Test:** `relay.HlsChunks.ALaterTermThatIsJoinedInMidGopIsNotGluedToTheOpenChunk`.
