# Story tests passed by luck

**Showed.** With other keys and other luck (`SHUFFLE=N`), 8 stories failed in 12 shuffles of all 95.

| Story | Failures | Cause | Fix |
| --- | --- | --- | --- |
| `Start.WaitingForTheLongestDelay...` | 3 | The test compared the retries of two chaotic runs. Those that were traced came from the cold start, and both delays have some | Replaced: no joiner is told to retry once it holds a picture |
| `OwnDelays.ViewersAreNearLive...` | 2 | After a restart a viewer stopped hurrying a second behind its aim, which may itself be 1.8 s | It hurries down to where it would be after a fault of its own |
| `Takers/...glutton` | 1 | [A fresh start with each link](glutton-fresh-start.md) | |
| `Hostile.PoisonThatCannotBeTraced...` | 1 | The test took the alarm to have spread by 15 s, when 18 of 40 had it | [Not mended](alarm-stands-still.md). The test was replaced, and then restored |
| `NarrowDownlink.PausesLanes...` | 1 | [Holes were filled late](holes-filled-late.md) | |

**Test.** `Playback.AfterARestartItIsNoFurtherBehindThanAfterAFault`. That story then held on 18 shuffles of 18, and the other four on 24 of 24. CI runs three shuffles of those four.

**Still open.** The crowd at 500 kbit/s starts in 3.6 s on average, where 4 are allowed, and misses that on one shuffle in fifteen. Its trees take 3 s to grow, while control traffic takes a third of
the uplinks. None of these helped, on 36 to 42 shuffles each: less patience before a joiner outbids others, a smaller budget for control traffic, no backlog until all lanes are there, booking
regardless of a burst of control traffic, searching more or less often, and moving to a newer keyframe sooner. Nor, on 120 shuffles each, did keeping lanes where they are until the first picture.
Giving up a keyframe that is stuck for 1.5 s, together with a double cushion, took 18 misses in 300 fresh shuffles to 6. It was left out: it delays the median start by 120 ms,
and a slow line might never finish a keyframe. `scenarios/hard` at 1,800 ms still breaks in about one run of twenty (seeds 250 and 516).

**Found by.** An outside review.

**Cost.** None known.
