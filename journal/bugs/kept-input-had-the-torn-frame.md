# A deposed origin's kept input put later packets into the export

**How it showed.** Only the origin's input had a gap, and the standby took over. The export succeeded, with up to 1 s of sound twice (RTMP), or with a few packets of a later picture (UDP).

**Cause.** What came after the gap passed for the rest of the last frame before it, in the origin's kept input. That frame was thus longer than the published one, and the surplus was filled in.

**Fix.** Nothing is filled in between two published frames that follow each other in time, if the kept input has no frame between them.

**Test.** `KeptSound.AFrameThatAGapHasTorn...` and `KeptSound.NorDoesItIf...` fail without it. The archives that showed it now export each picture and sound once.

**Found by** an independent tester. **Cost.** If both inputs have a gap at once, 0.3 s of sound that only the standby got can be left out with that surplus. The tester saw it once in about 60 gaps. It is open, and has no test.
