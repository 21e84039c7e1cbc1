# With tables on a timer, players began without them

**How it showed.** Where an encoder sends its PAT and PMT on a timer, and not before each keyframe, playback and HLS chunks began with a keyframe that no player could use.

**Fix.** What is published stays the input. HLS chunks and the players of `watch` get the latest tables first, and the page holds what comes before its first tables.

`mixcast view` cannot: its output is only published segments, which are the input in order, and a keyframe begins one. To start at the tables would put broken pictures first.

**Test.** `Hls.EachChunkBeginsWithTheTables*`, `FeedTest.APlayerBeginsWithTheTables*`, and "the demuxer begins with a keyframe whose tables come only after it".

**Found by** an independent tester. **Cost.** Two packets for each such chunk.
