# A restarted standby's early sound came twice

**Found by** a test of the core's record on real processes.

**How it showed.** By UDP, the standby was restarted, and the primary killed before the next keyframe. The MP4 had 1.7 s of sound twice, with exit 0.

**Cause.** The edit list left out a take's early sound where it might repeat, but knew it only as the bytes before the first picture. A picture begins with the tables before it, and the early sound begins with tables too.
So whenever the spool held the keyframe as well, all of that sound passed for a part of the picture. The first guess, that the test of the births was at fault, was wrong, though that also missed an input that was over 0.1 s late.

**Fix.** Early sound ends where the first picture's own cut begins. If it may overlap the take before, by births and timestamps, it is left out, and the patcher puts back the frames that the export lacks, by their bytes.
Leaving it all out, as was meant before, would have lost the sound between the primary's death and the keyframe. A seam with a cut of its own would have failed the export whenever a new encoder began there.

**Test.** `EarlySound.ThatOfARestartedStandby…`.

**Cost.** Digital silence in that place is not put back, since its frames cannot be told apart.
