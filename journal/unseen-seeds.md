# Seeds that nobody had tuned against

**Problem.** Seeds 1 to 1,000 of [the sweep](sweep.md) passed, but every rule had been fitted to them. So we ran 1,001 to 4,500 with
the same code (b2762b9), and **11 of 3,500** broke promise 3. All figures are simulated, on a 32-core EPYC VM.

```
mixcast-lab sweep --seed 1001 --count 3500 --max-viewers 300 --out DIR
mixcast-lab sim DIR/seed-N/scenario.toml --shuffle S --out DIR2
```

A failure that comes back on most shuffles is a defect. One that comes back on some is a thin margin.

## Two defects

- **A viewer that held every segment never played** (1238, 1946, 2764). After a long wait it kept a useless frame until that was 160 ms late,
  in case a keyframe came before it. At 60 frames a second, the keyframe *after* it could then be too late to start with. Ticks of 20 ms divide
  the keyframe interval, so it happened every time. One long wait in six ended so. `tests/mesh/joining_test.cpp` tries every phase.
- **A joiner counted its own pause as waiting** (3085). It came back *starving*, repaired only keyframes, and began on one with nothing behind it.
  It failed 5 shuffles of 20, and 1 once a fault forgave the wait. Now all but 3 s of it are forgiven: see the review below.

## Thin margins

We drew settings at random, over 40 to 180 shuffles a seed, and fitted the logarithm of the misses. These are the factors.

| Change | Factor, by seed | Kept |
| --- | --- | --- |
| A successor's backlog goes ahead of what is already queued at the origin | **0.53** in 516 | yes |
| and does so up to 650 ms of lag, not 400 | **0.59** in 516 | yes |
| A dead root's share of the origin goes to repairs at once | 0.70 in 669, **0.79** in 1206 | yes |
| A hushed viewer rests 800 ms between searches, not 400 | **0.59** in 2189, **0.68** in 4324 | yes |
| and 1,600, not 1,000 | **0.58** in 516 | 1,500 |
| Those below a break wait 280 ms, not 400; or 700 | 0.68; **1.68** in 516 | 300 |
| A lane with no live root drops its reserve price | **0.68** in 1206, then 0.95 on more runs | no |
| A head start for a backlog of 1,100 ms, not 750 | **2.5** in 516 | no |
| Urgent orders may fill 85% of an uplink, not 92% | **10** in 4088 | no |
| The origin gives no leads while it is behind | 0.63, then 0.83 in 516 | no |

Bold is beyond twice the standard error. With some 250 such figures, a dozen are bold by chance; two settings that did nothing, by a slip of
ours, came out at up to 1.67.

The first row was a mistake of long standing. The backlog was to go "ahead of newer packets", but took its turn behind all that were
waiting, so the oldest segments got the origin's whole lag on top. Seed 516 failed 7 shuffles of 20 before, and 14% of 150 around the new values.

**A longer delay buys less than we thought.** On the eleven thinnest seeds, 29 of 88 shuffles failed at 1,800 ms, 18 at 2,000 and 12 at 2,200.
Some segments are stuck rather than slow, and the start would be that much later. It stays at 1,800.

## What a review found

A reader who had not written these changes found that a root could fall silent for a moment and then have its backlog go first again and again. It now
goes first at most every 2 s. Forgiving a joiner's whole wait could also have run past the 15 s of promise 3, after a silence that was no fault of its own.

## Seats, and the luck in 1,000 of 1,000

Any change moves the chaos, so here is every sweep of seeds 1 to 1,000 that we ran to its end.

| Commit | Passed | What we did next |
| --- | --- | --- |
| 51d54ad | 1,000 | The review. |
| aa178db | 1,000 | The [uplink's](uplink.md) tests still failed. |
| 532f7ed | 999 (250) | A viewer with a hole had no seat left to order a repair. Viewers back from a fault also advertised segments that they had dropped. |
| 7874439 | 999 (28) | Pressing repairs could now take all seats but one, and a viewer with a hole gave its seats to those of others. |
| **ced8d94** | **1,000** | Only its own may. |

The last two changes follow from traces, but their gain is within the noise: with an early form, 37 of 200 shuffles of five thin seeds failed, against 43.
Ordering a late repair from two neighbors, and keeping seats back while a lane is missing, gained nothing.
**So expect about one failure in these 1,000 after any change, and two or three in 1,000 fresh seeds.** At 51d54ad, 998 of 5,001 to 6,000 passed,
and at ced8d94, 998 of 6,001 to 7,000.

The finals did not change: a p99 of 354 to 382 ms on six seeds before, and 352 to 375 at 51d54ad.

## What is left

Of the 15 fresh seeds that ever failed, these do at ced8d94.

| Seed | Why |
| --- | --- |
| 3487 | 15 viewers, all behind NATs. Five can reach only the origin, whose places go to others who do not need them. They miss most of the stream. |
| 2618 | Uplinks of 1.5 times a 500 kbit/s stream. Headers, control traffic and 3% loss take all of that slack. |
| 4324 | Half of the audience is throttled to a third in the same instant. |
| 1206 | A partition takes the roots and their standbys together. For 0.8 s nobody has all six lanes. |
| 2189 | A viewer comes back from a pause to a mesh with no free place. |
| 5718, 6525, 6671 | Not traced. The worst stretches of the last two have 98.9%. |

For 3487 we let the origin prefer a viewer that had long lacked two lanes. That cut the misses from about 4,300 to 100, but still broke
the promise, gave 516 nearly twice its misses, and would reward a viewer for offering nothing. It was not kept.
