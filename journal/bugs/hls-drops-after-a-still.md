# HLS dropped all from a still picture to the next keyframe

**How it showed.** A source with a variable frame rate sent no picture for 1.7 s. HLS had 151 of its 277 pictures, and lacked the sound too. Slides without sound became chunks of 33 ms.

**Cause.** Any step of over 1.5 s in timestamps or births was taken for a break.

**Fix.** A step is no break if timestamps and births agree on it, and no packet is missing. A lone silence before a keyframe still is, since that costs no picture and keeps chunks short. So is any over 10 s.

A second tester showed that this missed TS sources and those without sound. They hold the last picture back, or send the next one early, so that the pause and the step fall on different ones.
Now neither a silence nor a step forward, of up to 10 s, is a break unless a keyframe follows or packets are missing. A longer step may agree with the pause before any of the last 64 pictures.

**Test.** `Hls.APictureThatStandsStill...`, `Hls.NorDoesOneWhoseLastFrame...`, `Hls.NorOneWhoseNextFrame...`, `Hls.SlidesKeepTheirLength`.

**Found by** an independent tester.

**Cost.** The chunk is longer by the still, and the playlist's target duration with it. If a source pauses and its timestamps do not, the chunk is listed as longer than it plays.
