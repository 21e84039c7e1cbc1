# A full edge dropped those who watched

**Found by.** The check of the arena and of promise 3.

**How it showed.** 36 phones came within 5 s to an edge that carries half of them. In 14 of 24 simulated runs, a phone that had a picture lost it, often for good.

**Cause.** Admission counted each stream's rate, but not its backlog, nor the seconds in which it has lanes too. The line overflowed, and a stream was closed or a loan evicted. The page was then a joiner like any other, and was refused.

**Fix, in part.** Joiners get 88% of what they got. A page that has had a picture says `resumes=1`, and is let in until the uplink is 95% full. The 14 became 3, on seeds that were not used for tuning.

| Tried, simulated | Runs with a dropped viewer |
| --- | --- |
| Nothing | 6 of 12 |
| Only the room for returning pages | 9 of 16 |
| Backlogs limited to half the spare bandwidth | 6 of 12 |
| No eviction from the lowest rung, and lanes up to 80% of the uplink | 5 of 12 |
| The fix, but joiners keep their floor of 35% whole | 10 of 24 |
| The fix | 3 of 24 |
| With it, no eviction from the lowest rung, and captives do not displace borrowers | 4 of 24 |

**Still open.** A viewer's place is not one booking across the stream and the lanes.

**Cost.** A full edge serves 6% fewer viewers.

**Test.** `FullEdge.ThoseWhoWatchKeepTheirPlacesInACrowd` bounds the damage, and expects the rest to fail.
