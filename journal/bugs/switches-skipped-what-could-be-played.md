# A switch of rung skipped what could still be played

**Found by.** The check of the arena and of promise 3.

**How it showed.** Downlinks fell to 1.12 times the rung, and 27 of 400 simulated native viewers broke promise 3. So did 32 of 144 that were paused as they climbed. Both showed on real processes too.

**Cause.** Promise 3 allows 3 s of stall, but only 0.3 s of skip in 30 s. The ladder priced them the other way round.

- A piece born up to 100 ms after the switch point counted as before it, so the keyframe was never ordered.
- Playback took a later keyframe as soon as that was due, and a cut-over gave up with seconds to spare.
- A skip cost only 500 ms extra in the choice of how to leave a rung.
- After a pause, playback went over at a keyframe that had lapsed. It skipped that, and so all up to the next.

**Fix.** Playback waits up to 2.8 s for a switch point, a cut-over lasts until the deadline, a skip counts 3 s extra, a hole near the switch point is ordered, and a lapsed keyframe is no switch point.
A viewer that has jumped rejoins at the oldest keyframe that it can still play, where it took the newest.
By itself, mending the first left 20 of the 27, and the second or the third 12.

**Cost.** Viewers stall where they skipped, and are further behind afterwards. Bad minutes in that scenario rose from 27 to 31%.

**Test.** `StepDown.WaitsForWhatCanStillBePlayed` and `Climb.APauseAtItsSwitchPointCostsNoKeyframeInterval`.
