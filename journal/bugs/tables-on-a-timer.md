# With tables on a timer, players began without them

**How it showed.** Where an encoder sends its PAT and PMT on a timer, and not before each keyframe, playback and HLS chunks began with a keyframe that no player could use.

**Fix.** What is published stays the input. HLS chunks and the players of `watch` get the latest tables first, and the page holds what comes before its first tables.

**For `mixcast view` no fix is possible.** It promises to begin with a keyframe, and to write only published segments, which are the input in order. If pictures lie between the tables and the keyframe, no part of the input begins with both.
Adding or moving tables, at the origin or the viewer, changes the bytes. Starting at the tables puts broken pictures first. Waiting for a keyframe that happens to follow its tables may never end.
`Cutting.APlaceToStartPlaying...` is expected to fail.

**Test.** `Hls.EachChunkBeginsWithTheTables*`, `FeedTest.APlayerBeginsWithTheTables*`, and "the demuxer begins with a keyframe whose tables come only after it".

**Found by** an independent tester. **Cost.** Two packets for each such chunk.
