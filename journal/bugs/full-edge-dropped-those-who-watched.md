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

**Two more causes**, from the traces of what still failed:

- A page whose viewer had lost its lanes waited 2 to 6 s more before it asked for the stream. That wait is meant for an event that has paused.
- Joiners whom the stream had refused got lanes until 92% of the line was booked. Keyframes then queued, the shard cut its rate, and evicted whoever ranked lowest. No room was left to return to the stream.

**Their fixes.** A page asks at once when its viewer is shed, or has lacked video for 2.2 s while its neighbors advance. A viewer without a picture gets lanes only while under 72% is booked.

| Tried, simulated | Seeds 25 to 64, used to choose | Seeds 101 to 140 | Phones served, of 36 |
| --- | --- | --- | --- |
| Before | 14 of 40 | 9 of 40 | 17 |
| The page's rule | 8 | | 17 |
| With it, a shard cuts its rate only after 2 s of queue | 6 | | 18 |
| With it, joiners up to 72% and new lanes of those who watch up to 82% | 0 | | 15 |
| With it, 78 and 85% | 0 of 24 | | 16 |
| **With it, joiners up to 72%** | 0 of 24 | **1 of 40** | 15 |

The last leaves all of the room for the viewers of an edge that dies. On a full downlink the page's rule broke a step down, so there it still waits for fresh video.

**Cost.** A full edge serves 6% fewer viewers by the first fix, and 12% fewer again by these.

**Still open.** In the runs that were traced, a far joiner's TCP falls behind in the crowd's first seconds, and the page skips two keyframe intervals. It keeps its place.

**Tests.** `FullEdge.ThoseWhoWatchKeepTheirPlacesInACrowd`. `KnownIssue.AFullEdgeLetsNoViewerSkipInACrowd` shows what is left.
