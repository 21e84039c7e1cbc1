# After a hiccup, holes were filled late, and the same time was lost again and again

**Showed.** On narrow downlinks that hiccup, viewers that skipped nothing lost over 3.3 s (simulated). A joiner held its keyframe, but let it grow too old, and had no picture at 15 s.

**Cause.** An advert that had waited out the hiccup made segments seem a second younger, so they were ordered late. A segment of unknown size was taken for two packets, and cost a second round trip
while the picture stood still. A viewer won back the delay that a stall had added, and lost it again in the next. And a joiner waited for a safe start, though the next keyframe would be too late.

**Fix.** An advert's time in queues counts toward the age. A segment that the picture waits for is taken for a whole frame. What a viewer has lost beyond 500 ms stays in its delay, and fades at
the hundredth that promise 3 forgives. After 10 s without a picture, a joiner starts on a keyframe that is about to expire.

| Simulated, with the other changes of that day | Before | After |
| --- | --- | --- |
| 400 events with the worst lines: broken, and over 2.5 s lost | 10, 43 | 6, 29 |
| Three viewers on narrow downlinks, 240 runs: the same | 2, 52 | 0, 39 |
| 80 viewers who start at once with keyframes 8.3 s apart, four runs: viewers without promise 3 | 70 | 0 |

The first row's broken runs are within the noise, and the second row's runs were also used to choose the rules. Guessing a whole frame for all late segments was worse.

**Test.** `Fetching.AnAdvertThatWasHeldUp...`, `Fetching.OrdersAWholeFrameAtOnce...`, `Playback.DoesNotLoseTheSameTimeAgainAndAgain`, `Joiner.ThatHasWaitedLongStarts...`.

**Found by.** An independent tester, and reshuffling the stories.

**Cost.** After a long stall a viewer stays behind for minutes. The three viewers played 1,530 ms behind instead of 1,480 at the median; the 400 events, 1,900 either way.
