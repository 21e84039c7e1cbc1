# What 1,000 random scenarios found

**Problem.** The first 260 seeds of `mixcast-lab sweep --max-viewers 300` showed one failure. Seeds 1 to 1,000 showed 13, and 55 more
in which somebody missed a segment. We traced the failures and the worst near misses viewer by viewer. All figures are simulated, one run a seed,
on a shared 32-core EPYC VM. A full sweep costs about 3,700 CPU seconds.

| Seeds 1 to 1,000 | break a promise | worst stretch under 99.5% | any segment missed |
| --- | --- | --- | --- |
| b56abfd | 13 | 23 | 68 |
| 8a55489 with the rules of ae15a66 | 5 | 5 | 31 |
| 6fd4ea2 | 5 | 8 | 28 |
| 554a08f | **0** | 1 | 10 |

The second row includes the standbys of the origin's roots, which came meanwhile. Its five were 98, 270, 488, 516 and 586.
The first 60 s of the finals gave a p99 of 403 to 429 ms before dbc2e41 and 406 to 445 with it (four seeds); an early form of ae15a66 gave 402 to 416.

## Causes

"Missed" counts all viewers' segments, at b56abfd and at 3f75ca2. Each seed gained from more than its own rule.

| Seed | Missed | Cause | Rule now |
| --- | --- | --- | --- |
| 297 | 20,105 → 0 | a 50 ms buffer dropped the last probe of every train, so most uplinks stayed at 0 for ever | a train is also reported when it stops coming |
| 516, 488 | 16,850 → 3,464; 279,985 → 25,928 | control traffic was booked at 70 kbit/s and took 240; the origin ran 700 ms behind, so more viewers called it | it is booked as it is sent; news of an offer is paced |
| 98 | 1,363 → 828 | a restarted origin guessed 2.5 Mbit/s for a stream of 0.5, and filled 10 places of 48 | it takes the median of its neighbors' rates |
| 98 | | on a slow uplink, four repair orders in five were refused, and asking took the upload that was asked for | a *hushed* viewer searches less and orders only what is advertised |
| 166, 303 | 96 → 2; 79 → 0 | joiners took all spare upload, and a hole that was about to play waited behind packets with a second to spare | *pressing* repairs go first, within a small share of an uplink |
| 250 | 236 → 32 | orders went to suppliers already given up for dead; a new order began after small segments of which nothing had come | neither any more |
| 341 | 306 → 5 | viewers in a partition heard each other, so they did not feel stranded, and afterwards fetched 1.4 s, oldest first | without the stream they redial lost neighbors, and catch up only from the fault's end |
| 829 | 15 → 0 | joiners that had waited for a tracker counted as desperate, and began on a keyframe with holes behind it | the wait counts only while the stream is in reach |
| 68, 324 | 629 → 0; 80 → 0 | the origin came back while every tracker was down | [numbering.md](numbering.md) |

`tests/mesh/rare_test.cpp` has stories for most. Orders to the dead, small segments and hushing have none.

**One draw was wrong.** Seed 270 was drawn as 1.53 times the need, and its run fell to 0.58. The rehearsal killed the strongest uplinks, which were behind
symmetric NATs; the run killed the open hosts that fed them. It now rehearses both. That redraws 76, 270 and 729, and the new three hold.
The old 729 failed at b56abfd and held with the rules above.

## What was left

At 3f75ca2 the sweep gave **997 of 1,000**: 98, 488 and 516 failed, all with a stream of 500 kbit/s. There, headers and control traffic take a
third of the upload, which the sweep's 1.5 times does not count. Gathering a slow stream's frames into segments of up to 100 ms
([cutting.md](cutting.md), 0d5ad02) took 488 from 25,928 missed to 230, and 98 from 828 to 269. For 516, the best of 32 runs over a dozen
numbers still missed 696. At 6fd4ea2 the sweep gave **995**, with 250 and 586 too. [last-five.md](last-five.md) is how it came to 1,000.

## Wrong guesses

- Pressing repairs with 30% of an uplink made 488 collapse again (over 100,000 missed). The delay that they cause adds up along a lane.
  Even at 4% they cost 98 and 488 something, while they nearly halve the number of hard seeds with a miss (29 to 15 of 53).
- Ending the grace of the evicted when behind, higher bids for a starving lane, and closing a swamped origin's places: nothing beyond the noise.
- Rationing the backlog of a failed root's successors: worse (seed 756: about 700 missed, against under 40).
- Dropping queued pushes of an order that has ended: a root that left lost segments for hundreds.
- Sending a stuck segment's backlog first helped when all roots crash, but cost one segment in a cold start and was not kept.
