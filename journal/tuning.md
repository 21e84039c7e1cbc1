# Tuning

**Problem.** The mesh has some fifty numbers, and two runs that differ in nothing that matters differ by 10 to 30 ms at p99.
Changing one number at a time would have measured mostly noise.

**Method.** Orthogonal two-level designs: every run sets every factor high or low, by the columns of a Hadamard matrix, over four
seeds. A factor's effect is the mean of its high runs minus that of its low ones. All is simulated, 1,000 viewers, with the
constants of `tuning.h` read from the environment by a local patch. Effects are in ms, and interactions are not separated.

## Round 1: 64 runs of `finals.toml`, at 088e7cf

Mean p99 418 ms; an effect under 7 ms may be noise.

| Factor | From → to | p99 | p50 | Redundant, ‰ | Start p99 |
| --- | --- | --- | --- | --- | --- |
| `kSwitchRest` | 300 → 1200 | +28 | +3 | -1 | -173 |
| `kFarHandicap` | 0 → 0.8 | -20 | -10 | -0 | +8 |
| `kHeadStart` | 10 → 60 | +18 | +12 | +5 | -20 |
| `kJoinHeadStart` | 0 → 200 | +17 | +2 | +0 | +42 |
| `kStillMargin` | 55 → 100 | +15 | -1 | -4 | +2 |
| `kSearchPeriod` | 1000 → 3000 | -12 | +1 | -0 | -59 |
| `kOutbid` | 1.1 → 1.5 | -10 | -2 | -0 | -41 |
| `kPatientLanes` | 0 → 2 | +9 | +0 | +0 | +44 |
| `kSupplierSilence` | 90 → 140 | +8 | +1 | +0 | +10 |
| `kOffLanePenalty` | 8 → 40 | +8 | +6 | +4 | -63 |

Within the noise: `kBlocksPerSpare`, `kUrgentBookable`, `kDials`, `kStartHold`, `kSwitchMargin`, `kRepairSeats`,
`kEvictedLag`, `kCrowdedPenalty`, `kRepairMargin`, `kLoadPenalty`, `kSharingPenalty`, `kOverbookable`, `kLateMargin`,
`kReceivers`, `kBookable`, `kEnoughNeighbors`, `kIdleStatusPeriod`, `kEagerSearches`, `kStrandedWait`, `kJoinLookback`,
`kOffLaneHandicap`.

We had expected more searching and eager displacing to build better trees. They do, and the tail pays for it.

## Round 2: 32 runs of a finals cut to 86 s, at 9af60f6

Mean p99 398 ms; an effect under 8 ms may be noise.

| Factor | From → to | p99 | p50 | Redundant, ‰ | Start p99 |
| --- | --- | --- | --- | --- | --- |
| `kSwitchMargin` | 22 → 44 | -17 | +1 | -0 | -34 |
| `kOriginBookable` | 0.82 → 0.88 | -17 | +1 | +0 | +33 |
| `kStillMargin` | 30 → 60 | +15 | +1 | -6 | +20 |
| `kMovePeriod` | 500 → 3000 | +15 | +8 | -3 | -69 |
| `kFarHandicap` | 0.7 → 1.6 | +13 | +5 | +1 | +3 |
| `kHedge` | 0 → 50 | +12 | -0 | -4 | +48 |

Within the noise: `kOutbid`, `kLateMargin`, `kHeadStart`, `kBookable`, `kLeafPatience`, `kNearPower`, `kSlackStep`.

Two ideas lost here and were removed: `kNearPower` raised the bids of viewers with a short access delay, and `kHedge` began
repairs by the viewer's usual decode age instead of the lane's. Earlier repair buys time with redundancy, about 10 ms for 0.5%.

## Round 3: 32 runs of the same, at fceeadb

Mean p99 395 ms; an effect under 6 ms may be noise.

| Factor | From → to | p99 | p50 | Redundant, ‰ | Start p99 |
| --- | --- | --- | --- | --- | --- |
| `kDry` | 200 → 400 | -17 | -5 | -1 | -29 |
| `kSwitchMargin` | 26 → 42 | -13 | +3 | -1 | -64 |
| `kSearchPeriod` | 1500 → 4000 | -10 | +0 | -0 | +14 |
| `kOutbid` | 1.15 → 1.45 | -7 | +1 | -0 | -52 |
| `kReserve` | 0 → 1.1 | -7 | -1 | -0 | +35 |

Within the noise: `kHeadStart`, `kReserveFall`, `kOffLaneHandicap`, `kOffLanePenalty`, `kMovePeriod`, `kAgeRise`,
`kCrowdedPenalty`, `kSharingPenalty`.

`kReserve` offered a freed place first at nearly its old price. It is in fceeadb, and went out again: too near the noise for its code.

## After that

Seven seeds each of the short finals, just before 86deebf: quick searches for a relay that has lost its home lane gave 418 ms
against 416, and were dropped. No single change that we tried at four seeds each beat the present values.

## Round 4: counting slow segments, from 609a844

A p99 is one noisy number, and mostly says whether a root failed. So we logged every segment slower than 360 ms and counted them by kind.
Of those over 400 ms in the finals, 28% were born in the event's first 6 s, 28% were a joiner's first, and 41% belonged to settled viewers.
Five designs of 32 to 64 runs, on runs of 30 to 86 s, gave these effects. Each is at least twice its standard error.

| Change | Effect |
| --- | --- |
| No urgent room at the origin | p50 -13 ms, and 40% fewer slow segments among the settled |
| `kOffLanePenalty` 30 → 10, then 0 | p50 -7 and -2 ms; it is gone |
| `kCrowdedPenalty` 100 → 50 | p50 -4 ms, 21% fewer among the settled |
| A joiner's backlog keeps its low priority below the first hop | 16% fewer in the first 6 s |
| `kSwitchRest` 300 → 100 | 14% fewer in the first 6 s; at 0 the p99 is 14 ms worse |
| `kLateMargin` 70 → 85, `kStillMargin` 40 → 55 | 0.2% and 0.1% fewer redundant packets, and no slower |
| `kHeadStart` 12 → 24, or 6 → 0 | p50 +5 and +6 ms |

**The first is a bug that three rounds had hidden.** An order in urgent room is asked to move, but nothing is better than the origin, so it
stayed for good. The origin ran at 92% whatever `kOriginBookable` said, which is why that knob had seemed to do nothing. We found it because
`kUrgentBookable`, which both shared, moved the p50.

Full finals, simulated: 371, 397 and 393 ms with standbys alone; **364 to 381 ms on six seeds** with all of this, and a p50 of 208 instead of 223.
Following every weak signal of one design at once made things worse (405 → 420 ms on the short finals).

Lost: a bonus for far receivers, meant to bring far regions nearer the top (no clear effect in four designs); less hysteresis at the origin
(411 against 407); and finding a dead supplier in 85 ms instead of 110 (369 against 371, for more false alarms).
A joiner that reaches back 100 ms less has 17% fewer slow segments, but the median start then passes 2 s.

## Where the time goes now

`slowest_parts_ms` of simulated finals, seed 1, at 86deebf (p50 218, p99 376). The mean of the slowest 1% is made of
flight 275, repair 102, a joiner's backlog 49, queues 41, waiting for rank 23, loss 16, and under 5 for filling and disk.
Without any faults, at d1d1317, the settled p99 was 338 ms; without loss too it was 292, and with flat frames instead it was 310.
So the floor is the trees themselves: four hops of about 27 ms in flight and 12 in a queue, and a viewer waits for its worst
lane of six. Above that, the runs that are slow are those in which one of the origin's own receivers fails (seed 3: 440 ms).

Not tried: other numbers of lanes, and generations that span frames, which would make a spare packet affordable.
