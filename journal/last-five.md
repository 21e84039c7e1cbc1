# The last five of 1,000 scenarios

**Problem.** At 6fd4ea2, seeds 98, 250, 488, 516 and 586 of [the sweep](sweep.md) broke promise 3, and tuning had not moved them.
All figures are simulated, on a 32-core EPYC VM. A run is chaotic, so we ran each scenario with many *shuffles*: the same audience
and faults, but other keys and random choices in the hosts (`--shuffle` does that now, though with other numbers).

We stopped following single viewers, and counted instead: what the origin sent and dropped every 200 ms, every change of its places, and for
each segment how many viewers got each lane and when the first one decoded. That showed that **the origin was the bottleneck**, and not by its upload.

## Roots that die in waves (516, 586)

516 loses 15 roots a second for two seconds, from 17 places, and a hop takes 65 ms. Each lane then reached a few viewers, and *nobody* had all
six, so there was nobody to repair from. The rows add up, with four to seven shuffles each.

| What we found | Rule now | Missed in 516 |
| --- | --- | --- |
| As it was | | 1,062 to 2,516 |
| The origin was 400 ms behind, and still sent its queue to the dead | A host that is behind skips the silent | 779 to 2,282 |
| Its 48 links were full even in calm: of 134 calls in 400 ms, two got through | 100 more links | 1,157 to 1,912 |
| A successor waited a second before it named a standby | It looks at once | 339 to 1,331 |
| A free place went to the first caller, a leaf. It was outbid within 100 ms, and so was the next; each cost a backlog and 800 ms of grace | For a moment, only relays may have it | |
| A relay that came without urgency got no head start, and began its order past the hole | Both mended; the head start holds up to 400 ms of lag | 4 to 618 |

The last row also has a shorter `kStrandedWait` and a less booked origin. No rule helped much alone, which is why our earlier search
over single numbers had found nothing: behind a full table of links, none of them could matter.

**The loser: whole segments from the origin** (19e0a0b, taken back in 5eb4651). Once *anyone* had decoded a segment, everyone had it about
a second later. So the origin gave each endangered segment whole to one root. That missed 4,617 to 6,343. The gifts made the origin late, so more
segments looked stuck and were given again. And a lone early decoder was not even asked: its neighbors were still counting on their lanes.
Giving only after 800 ms still multiplied the misses by 4.6.

## Slow streams with no upload to spare (98, 488)

We drew 14 settings at random for 62 shuffles, and fitted the logarithm of the misses. These are the factors; within 0.65 to 1.55 is noise.

| Setting | 98 | 488 | 516 | Kept |
| --- | --- | --- | --- | --- |
| A hushed viewer may press for repairs | **0.41** | **0.11** | 0.94 | yes: one rule fewer |
| No standbys; here they are a tenth of the audience | **0.26** | **0.32** | **10.8** | no |
| A standby serves repairs, but keeps nine seats free | 0.71 | **0.59** | 0.79 | yes |
| Pressing repairs may take 10% of an uplink, not 4% | 0.66 | 0.67 | **1.73** | 8% at viewers, 2% at the origin |
| Slower keepalives | 1.12 | 0.66 | 1.46 | no |
| No offer of repair just after a refusal | 1.42 | **1.65** | 0.72 | no |

Hushed viewers had been forbidden to press when 488 had 60 small segments a second. Gathering frames removed the reason, and we had not gone back.
We looked for a sign by which a root could tell that upload is too short for a standby. There is none nearby: its neighbors offer less room in the finals than in 98.

## Two plain bugs

- A joiner took every stream for 30 segments a second. With 10, it ordered a keyframe that was 1.6 s old. An offer now carries the interval.
- It also began on a keyframe after which it held nothing at all, since that is no hole. `tests/mesh/joining_test.cpp` has both.

In 250 a partition takes three quarters of those who are there, and orders to the dead each cost two round trips. An urgent one now costs one.

**Nothing beyond the noise:** letting the playing displace joiners from urgent room, preferring neighbors heard since the failure, a cap
on the origin's handicap for distance, and moving a lane that is cut off at once.

## Result, and its margin

`mixcast-lab sweep --seed 1 --count 1000 --max-viewers 300` gives **1,000 of 1,000** at 554a08f, in the only full sweep since 6fd4ea2's.
CI runs the five. The finals did not change: a p99 of 357 to 382 ms on three seeds, against 369 to 379.

**That pass had luck in it.** On twelve more shuffles each, 516 broke promise 3 three times, 98, 250 and 669 once each, and 488 and 586 never.
So about every other change to the mesh will tip one of them. Before, 98 and 516 failed on every shuffle.
[unseen-seeds.md](unseen-seeds.md) goes on from here.
