# Steering a shard by counted places

All figures are simulated, one run each, so differences of a point of servers' share or 150 kbit/s may be noise.
The *shard* is the arena's audience, ladder and faults with 200 viewers in one region, for 80 s, at one edge of 120 Mbit/s. *Half* has 130 of them, and every uplink falls to half at 50 s.
The page's deeper buffer and the mesh's quicker probes landed between the rows, so compare only neighbors.

## Problem

A shard set one price for all, and `ClimbGate` stopped climbs whenever the audience grew. Most viewers stayed in 360p (1,051 kbit/s with 250 viewers), and their upload idled.
A browser heard of a change, and reported, only every 6 s. A trial that merely started higher more than doubled the bitrate, and collapsed when upload vanished.

## Options

| Option | Verdict |
| --- | --- |
| Keep one level with prices, and presume 6 Mbit/s a viewer | No. Equal uplinks, such as all who share nothing, move by lottery. The shard never knows how many are on their way |
| **The shard grants each viewer a rung, as a level of its own** | Chosen. It knows its members anyway. The viewer's chooser hardly changes, and counts are exact |

The origin's own mesh keeps `Steering`: its members are spread over several trackers, and it sees only their sums.

## The way down

| Half | Broke promise 3 | Bad minutes |
| --- | --- | --- |
| The old steering, which never reached 1080p | 2 | 2.6% |
| Grants that fall at once | 115 | 94% |
| And tabs whose estimates follow a halved line, and a 2.5 s buffer | 120 | 90% |
| And step downs without an overlap | 91 | 88% |
| And one booking for the shard, cut to 60% when uplinks fall together; the base rung is spared; movers look for their neighbors in the new rung (seeds 1, 2) | 1, 4 | 5.3%, 8.0% |
| Later, seed 2, without and with the streams' backlogs counted against the edge's line | 9, 5 | 18%, 9.2% |

- **The estimates lied first.** A tab with 6.8 Mbit/s left believed in 10.5 after 13 s. That was a fault of `RateRamp`.
- **An overlap cannot end in a shortage.** The old rung's lanes keep the uplinks full, so viewers stayed in 1080p for 15 s after they were told to leave.
- **Following the estimates down is too slow.** They take 4 s, and by then the buffer is gone. Emptying the top rung at the first 5% gives its upload to the base rung in time.
- **The feedback caused the second collapse.** Each rung had a booking of its own. Lateness in the nearly empty 480p ruled that rung out, and everybody was sent from 720p, which was late but playing, to 360p, where there was no mesh.
  They had no supplier for 5 s. So a rung's own lateness now only calls carriers, and the base rung falls last.
- **Rescues filled the edge.** A page that fears a stall resumes its HTTP stream in its old rung, which is 26 Mbit of 1080p. Admission counted it as one stream of 360p, and the edge was asked for 160 Mbit/s on a line of 94.
- **What still breaks** are lines of 300 to 600 kbit/s, which can hardly acknowledge 720p. Their grant falls, but too late.

## The way up

| Shard | kbit/s | Servers | Told to retry | Bad minutes |
| --- | --- | --- | --- | --- |
| Only measured uplinks count | 3,147 | 25.7% | 0 | 0.5% |
| A joiner counts as the others' mean, or 10 Mbit/s | 3,362 | 22.4% | 1.4% | 0.6% |
| That only while the edge has room for joiners' lanes | 3,045 | 27.0% | 0 | 1.8% |
| That only while the edge could carry the last 2 s of joiners; climbs grow faster | 3,471 | 21.2% | 0.5% | 0.5% |

- **Starting low is dear.** An audience that enters in 480p or 360p needs 25 s to climb out, and takes two rungs meanwhile.
- **Presuming is dear in a crowd.** With 210 joiners in 5 s at an edge of 63 Mbit/s, all entered 720p, half found no lanes, and 107 broke promise 3.
- **Carriers of thin rungs gave no more than they took.** Their seats run out first. Up to six viewers of such a rung are left to the edge.
- **Carriers were let go too soon** when they were counted by grants: climbers still take their old rung for 10 s.
- **Two roots in each lane take 27 Mbit/s** with this ladder, which is most of a small edge. There each lane now has one.

## Other audiences

| Scenario, one seed | The old steering | Presuming upload | Presuming none while the edge is full or pieces are late |
| --- | --- | --- | --- |
| 70 viewers become 280 in 5 s, edge of 63 Mbit/s: broke promise 3; bad minutes | 4; 11% | 9; 55% | 0; 20% |
| 160 viewers with 2 Mbit/s each arrive in 15 s, the first 34 s: told to retry; bad minutes | not run | 39%; 53% | 16%; 11% |
| The shard: kbit/s from 45 s on | 1,051 (250 viewers) | 3,471 (a joiner counted in full at once) | 2,506 |

The last column is what runs. It also has a mended guard in the mesh, which had cut the lanes of a full edge, so not all of its gain is the steering's.
**It pays with a slower start.** The shard's whole audience arrives in 15 s, most enter in 480p, and the run ends while they still climb.
With 70% phones, a joiner that counted in full at once gave 17% retries and 7 broken promises. One that counts for 30% at first gave 0.6% and 1 (1,703 kbit/s). The old steering had none of either, at 1,045 kbit/s.

**Open.** An audience that is short of upload still enters too high for its first 8 s, since every sharer is presumed to be a usual home. A tab could say whether its estimate still grows.
Carriers' second rung is the largest part of what is sent and not played, 22% of the played bytes. Keeping middling uplinks in the base rung in their place was not tried.

## Where it stands

| One run each | Broke promise 3 | Bad minutes; worst class | kbit/s; geometric | Servers |
| --- | --- | --- | --- | --- |
| `arena.toml`, 400 viewers, seed 7731 | 1 | 5.1%; 25% | 3,139; 2,272 | 23% |
| `arena.toml`, 1,000 viewers, seed 7841, before this, the deeper buffer and the nearest edge | 2 | 1.3%; 5% | 2,016; 1,547 | 28.5% |
| The same now | 10 | 6.6%; 16% | 3,043; 2,217 | 22% |
| `region-returns.toml`, 120 viewers, seed 5501, before this and the deeper buffer | 0 | 5.0%; 36% | 1,548; 1,233 | 77% |
| The same now | 9 | 4.8%; 8% | 3,001; 2,032 | 47% |
| `half-the-upload.toml`, 120 viewers, seed 5501 (before: 1 broke and 2.8% were bad, on another seed) | 8 | 14.8%; 53% | 2,409; 1,804 | 46% |

The nine miss up to the first keyframe after their return. That is not traced. The likely cause is that an edge of 18 Mbit/s refuses their streams while it sends the others' backlogs.

The arena of 1,000 told 3.9% of its joiners to retry, so the lab does not count its figures. Of its 6.6 points of bad minutes, 3.7 are stalls of settled viewers, and 1.1 are joiners without a picture. DSL is the worst class.
It ran before the last changes to the page's rules. Release 2f768ab7 had 1,700 kbit/s, 36% from servers, 2.2% bad minutes and 7 broken promises in the worst of ten seeds, in a lab that charged tabs nothing for their CPU.

**So the change is not yet better overall.** On the same seed it buys half as much bitrate again and 7 points of the servers' share, and pays with five times the bad minutes. The start's p99 went from 1.9 to 6.9 s, and retries from none to 3.9%.
Which part costs what is not separated. The nearest edge is the first suspect, since it makes shards uneven, and the fullest may be the one that dies ([nearest-edge.md](nearest-edge.md)).

Two earlier forms of this steering, with the switches for trying its numbers, are `unlanded/counted-places-early.patch` (against 8be6a4b7) and `unlanded/counted-places-switches.patch` (against 5b5ed44c). Which run above used which is not recorded.
