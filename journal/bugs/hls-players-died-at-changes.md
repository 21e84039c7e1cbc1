# HLS players stopped at a reconnect, at late audio and after loss

**Found by:** the check of the inputs, the record check, and a review.

**How it showed:** Chromium's player died when a new encoder's first audio ended the old chunk, and when audio came for a time that silence had filled. After a burst of loss two rungs had different discontinuity numbers for good, and hls.js showed nothing. A former primary listed a chunk as long as its absence, which raised its target duration to 13 s. A looped clip's cue was taken for a repeat. A master playlist named captions only if its last chunk had some.

**Cause:** Each part judged by what it had just seen: one track, one rung or one chunk.

**Fix:** The filler leaves out audio that would go back in time. A ladder's playlists share their breaks, and a rung that learns of one too late catches up at its next chunk. A segment that may follow a skip does not lengthen the chunk. Cues from before a step back are no repeats. Captions are remembered for the event.

**Test:** in `relay.HlsChunks`, `AudioThatSilenceHasReplacedIsLeftOutWhenItComesAfterAll`, `ANewEncodersAudioStaysOutOfTheLastOnesChunk` and `AnAbsenceThatEndsWithoutAPictureDoesNotCountAsAChunksLength`; `relay.HlsLadder.AllRungsMarkWhatOneOfThemHasMissed`; `relay.HlsCues.*`.
