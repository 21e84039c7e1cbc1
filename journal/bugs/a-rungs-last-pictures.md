# A transcoded rung lacked its last pictures

**Found by.** `product.last_pictures`, which failed now and then on a busy machine.

**How it showed.** At a load of about 100 on 32 cores, 9 of 12 stories failed. The source was exact in all, and each export of the rung named what it lacked.

**Causes.** There are two.

1. FFmpeg runs under `nice`, so that the origin comes first, and has 480 ms for each keyframe. Beside other load it misses that, or does not start within the clip's 3 s.
   With a `nice` that does nothing, 1 of 12 failed at a like load. This is the documented need for idle cores.
   After the fix below, at a load of 250, 8 of 18 failed with `nice` and none of 18 without. The test keeps `nice`, as the product has it. Pinned to four cores as in CI, it passed 10 of 10 runs at a load of 70. `product.transcoder` passed its one run at a load of 200.
2. That one failure needs no load. A sender by UDP stops within seven frames of a keyframe, which FFmpeg then holds. The source's keyframe waits 1 s for it, and leaves without it.
   Nothing closes FFmpeg's input within that second, unless an End or a stop comes. The rung is then off the air, and its last seven pictures are dropped when they arrive.
   An End by hand usually comes later. The rung's export warns of 0.23 s.

**Fix.** The merger remembers a keyframe that left without its rungs. If the source had stalled, the rungs stay on air, and their keyframe follows when the source goes on.
That also mends [the longer stalls](stall-cost-a-transcoded-rung.md). At the input's end it follows in any case, so a transcoder that is late only for the last keyframe loses nothing.
The cost: that keyframe is no switch point, as before.

**Not chosen.** Closing FFmpeg's input shortly before the wait runs out would start a process at each stall, and race with the deadline.

**Test.** `Merging.TheRungGetsItsLastPictures…`, `…ALongStall…` and `…AStallExcusesNo…`, and the third story of `product.last_pictures`, which was expected to fail.
