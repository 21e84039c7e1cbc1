# HLS dropped all from a still picture to the next keyframe

**How it showed.** A source with a variable frame rate sent no picture for 1.7 s. HLS had 151 of its 277 pictures, and lacked the sound too. Slides without sound became chunks of 33 ms.

**Cause.** Any step of over 1.5 s in timestamps or births was taken for a break.

**Fix.** A step is no break if timestamps and births agree on it, and no packet is missing. A lone silence before a keyframe still is, since that costs no picture and keeps chunks short. So is any over 10 s.

**Still open,** as a second tester showed, for TS sources and those without sound. We infer that they hold the last frame back, so that the pause and the step fall on different frames (`Hls.NorDoesOneWhoseLastFrame...`). There was no time for another fix.

**Test.** `Hls.APictureThatStandsStill...`, `Hls.SlidesKeepTheirLength`.

**Found by** an independent tester.

**Cost.** The chunk is longer by the still, and the playlist's target duration with it.
