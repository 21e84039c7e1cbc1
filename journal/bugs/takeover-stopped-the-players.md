# An exact takeover still stopped the page, `watch` and HLS until the next keyframe

**How it showed.** With a keyframe in 250 frames, `view` paused for under 0.5 s at a takeover, but `watch` and the page for over 7 s.

**Cause.** They took the jump in a new term's numbers for a skip, after which a decoder needs a keyframe.

**Fix.** A new term whose first picture comes one frame after the last is no skip (`SkipFinder`), also if its input is late, as a second tester found necessary. If the two servers' timestamps differ, players still wait for a keyframe.

**Test.** `FeedTest.ATakeoverIsNoBreak*` and `Hls.ATakeoverThatGoesOn*`.

**Found by.** An independent tester.

**Cost.** Not measured.
