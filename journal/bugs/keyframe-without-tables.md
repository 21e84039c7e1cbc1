# At a constant rate, playback began without the tables

**How it showed.** With FFmpeg's `-muxrate`, five of five viewers and eight of eight HLS chunks began with a keyframe that had no PAT or PMT before it.

**Cause.** The cutter held the tables for 16 packets, and the null packets before the keyframe counted. A packet with only the clock passed for a picture, which our first fix missed.

**Fix.** It holds them for as much as fits in a segment. A muxer that sends tables on a timer, and not before each keyframe, [has its own story](tables-on-a-timer.md).

**Test.** `Cutting.AKeyframeKeepsItsTablesAcrossTheStuffingOfAConstantRate`.

**Found by** an independent tester.

**Cost.** What follows a PAT waits for the next picture, for at most 250 ms as before.
