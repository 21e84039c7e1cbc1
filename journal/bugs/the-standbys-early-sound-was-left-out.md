# The export lacked early sound that only the standby had

**Found by** a test of the core's record on real processes.

**How it showed.** An encoder sent 5 s of sound before its first picture, and the primary missed 3 s of it. The export lacked those, with exit 0.

**Cause.** Early sound is a part of a take's first picture, and the published version of a whole picture always wins.

**Fix.** Among the tied takes that begin with that picture, the one with the most early sound gives that, and a seam leads to the chosen picture. Letting its picture win too would have left the first published segment unused.

**Test.** `EarlySound.TheLongerOpensTheEvent`.

**Cost.** None known.
