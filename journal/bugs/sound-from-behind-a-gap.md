# After both lines of the encoder had failed in turn, an export had sound out of order

**Found by** scripting the timing of a random day: the standby's RTMP line is down, and 8 s after it is back the primary's fails.

**How it showed.** With a first outage of 16 s, one frame of sound came 6 s early, and the export failed. Outages of 4, 7 and 13 s did no harm. In a test, up to 5 s of sound were lost too.
The random day had repeated 2.6 s of pictures, which none of these runs did.

**Cause.** The first sound after a gap may precede the first picture. It counted as part of the last picture before the gap, and so was written before all that the other input had there.

**Fix.** Where sound and picture both leap by over a second, that sound belongs to the picture after it.

**Test.** `join.GapJoin.SoundFromBehindALongGapKeepsItsPlace`.
