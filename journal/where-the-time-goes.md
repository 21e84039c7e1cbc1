# Where the time goes in the arena

## The questions for many machines

One machine of 32 cores carries about 400 real clients at 1,700 kbit/s, and fewer now that they play more. So it leaves these open:

1. Do thousands of real clients in three regions keep the promises, while the origin and a quarter of the edges lose power, and a region is cut off and returns?
2. Where do real and simulated figures differ by over a tenth?
3. How much of a start and of a segment's age is physics, how much is waiting, and are the machines busy meanwhile?

The smallest cluster that gives each of eight edges a shard of some hundreds has 2,500 clients, 25 on each machine of 8 cores.
The simulated arena of 20,000 and the finals of 200,000 need one machine of 32 cores to themselves.

## The first table: 2,500 real clients at b2691eab

This is a four-hundredth of the million that the arena is meant for. Shards do not depend on each other, so a larger audience has more of them, and these have 250 to 420 viewers.
111 AMD EPYC VMs: 100 of 8 cores for clients, eight edges of 187 Mbit/s, an origin, its standby, and one for the time and etcd. Their network is a tunnel, and their speeds vary.
It is `arena.toml` with seed 8701, one run, by `mixcast-lab host` and `judge`. The origin loses power at 47 s. Two edges do from 79 to 115 s, while 500 viewers join. The third region and its two edges are cut off from 124 to 134 s.

**181 viewers broke promise 3 and one promise 4. 24% of minutes were bad, and 15% of joiners were told to retry.** They played 2,454 kbit/s of a bound of 4,660, and servers sent 28%.

A live event takes as long as it lasts, so the phases are the waits that a viewer has. Times are in seconds.

| Phase | Half done | 90% | 99% | Last | Limit | How the limit is counted |
| --- | --- | --- | --- | --- | --- | --- |
| Click to picture, in the first 35 s (1,999 viewers) | 0.8 | 1.4 | 2.2 | 5.7 | 0.4 | Seven round trips of 40 ms (TCP, TLS, the page, the stream and its keyframe), and 0.1 s of script |
| The same in the crowd (517) | **5.1** | 8.9 | 13.7 | 24.0 | 0.4 | The same. In 360p they need 300 of the six edges' 1,125 Mbit/s |
| Click to the first packet of the mesh, in the first 35 s | 3.1 | 7.1 | 9.1 | 24.1 | 1.2 | The picture, 560 kB of code at 10 Mbit/s, 0.15 s to start it, and five round trips for a channel |
| Click to 720p or better, in the first 35 s | 7.1 | 20.5 | 59.8 | 174 | 0.4 | As the picture, where upload allows. 16% never got there |
| The same in the crowd | 14.9 | **80.9** | 100 | 103 | 0.4 | 36% never got there |
| A segment, from birth to decoded | 0.61 | 1.31 | 2.06 | over 6 | 0.17 | 20 ms of filling, 35 to an edge, and four hops of 30 |
| The picture stands when the origin dies (1,856) | 2.5 | 2.8 | 2.9 | 5.2 | 1.1 | An earlier run's pause ([arena-machines.md](arena-machines.md)), not a physical bound |
| It stands when two edges die (1,695) | 0 | 0 | 0 | 2.3 | 0 | The buffer covers it |
| The cut-off region's last stall ends, after its return (374) | 2.8 | **9.8** | 12.2 | 13.3 | 0.3 | TCP, TLS and a keyframe. In 360p they need 300 of their edges' 375 Mbit/s |
| The other regions' pictures stand meanwhile (1,474) | 0 | 0.8 | 3.6 | 6.8 | 0 | Nothing happened to them |

What the machines did, in percent of their cores, from `/proc/stat` every 2 s. The lab's forwarder and the tunnel are included, and are about half of the busy time.

| Machines, seconds | Computing | In the kernel, mostly sending | Disk | Stolen | Idle | mixcast's own cores | Line used |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Origins, 55 to 75 | 7 | 13 | 1.1 | 6 | 73 | 0.3 | at most 140 of 350 Mbit/s |
| Edges, 55 to 75 | 9 | 23 | 0 | 6 | 62 | 0.5 | 70% |
| Edges, 80 to 100 | 16 | 32 | 0 | 4 | 49 | 0.9 | **100%** |
| Edges, 134 to 144 | 16 | 33 | 0 | 5 | 45 | 1.0 | **100%** |
| Clients, 55 to 75 | 16 | 26 | 0 | 13 | 46 | 0.07 each | |
| Clients, 134 to 144 | 22 | 31 | 0 | 11 | 35 | 0.08 each | |

**Why the last ones were last: they waited for an edge's line, which those who already watched had filled.** No CPU or disk was the limit, but for one machine of clients.
Every edge was at its line from 70 s, before the crowd and the deaths, until 145 s. Climbing takes whatever is spare, so joiners and those who return find nothing.
Of the 24 points of bad minutes, 5 are the crowd's wait, 9.6 fall in the 15 s around the region's return, and most of the rest are stalls in waves, while the median age rises from 0.45 to 0.85 s and repairs from 3 to 11%.
The slowest 1% of segments took 3.2 s: 1.5 waiting for a repair, 1.36 in their lanes, 0.16 in queues, and under 0.1 for filling and the disk.

**A wrong guess.** We had put the settled viewers' stalls down to an edge's death. Only 0.8% of them stalled in the 20 s after it, fewer than in the 20 s that followed.

So the machines mostly waited, and the work is in how they coordinate: a reserve at the edges that joiners can take from climbers, and climbing that does not overshoot.

## The second table: the same run at f7c10fc5, with the reserve

Since the first, edges [pace their backlogs](one-line.md), pages [rescue late and low](rescues.md), and shards keep [a reserve](a-reserve-of-upload.md). The seed and the faults are the same, but the server that lost power was the standby, so there was no takeover. More CPU was stolen: 16 to 28% at the edges.

**17 viewers broke promise 3, one promise 4, and one that was frozen promise 2. 9.2% of minutes were bad, and 0.3% of joiners were told to retry.** They played 2,731 kbit/s, and servers sent 21%.

| Phase | Half done | 90% | 99% | Last | Limit | Half done, before |
| --- | --- | --- | --- | --- | --- | --- |
| Click to picture, in the first 35 s | 0.9 | 1.6 | 2.9 | 3.2 | 0.4 | 0.8 |
| The same in the crowd | 1.0 | 1.6 | 2.8 | 3.6 | 0.4 | 5.1 |
| Click to the first packet of the mesh, in the first 35 s | 3.1 | 5.0 | 6.1 | 35.5 | 1.2 | 3.1 |
| Click to 720p or better, in the first 35 s | 7.3 | **34.8** | 97.9 | 146 | 0.4 | 7.1 |
| The same in the crowd | 9.3 | 14.4 | 37.5 | 98 | 0.4 | 14.9 |
| A segment, from birth to decoded | 0.49 | 1.02 | 1.45 | over 6 | 0.17 | 0.61 |
| The picture stands when two edges die | 0 | 0 | 0 | 1.9 | 0 | 0 |
| The cut-off region's last stall ends, after its return | 0.9 | 2.5 | 5.9 | 6.1 | 0.3 | 2.8 |
| The other regions' pictures stand meanwhile | 0 | 0 | 0.5 | 4.0 | 0 | 0 |

| Machines, seconds | Computing | In the kernel | Disk | Stolen | Idle | mixcast's own cores | Line used |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Origins, 55 to 75 | 8 | 12 | 1.9 | 6 | 73 | 0.3 | at most 142 of 350 Mbit/s |
| Edges, 55 to 75 | 7 | 19 | 0 | 16 | 58 | 0.4 | 55% |
| Edges, 80 to 100 | 9 | 22 | 0 | 28 | 41 | 0.6 | 84% |
| Edges, 134 to 144 | 9 | 23 | 0 | 27 | 41 | 0.6 | 84% |
| Clients, 134 to 144 | 19 | 28 | 0 | 16 | 36 | 0.07 each | |

**The bottleneck has moved.** The crowd and the returning region now wait two to three times the limit, where they waited ten. The slowest phase is the climb to a good picture, at twenty times its limit. It waits for the mesh, then for an uplink's measurement, then for a grant.

**Real and simulated figures differ in the bad minutes**: 9.2% against 0.5 to 11.8%, and 1.4% in the median. Bitrate, start and delay agree within about a tenth, and the servers' share is a third higher, with a cut-off region that the simulated arena lacks.
5.7 points are short stalls of settled viewers, a few in every calm second, which the simulator does not have. Machines with a fifth of their CPU stolen are the first suspect. That is not shown, so the simulator is unchanged.

On one quiet machine the two agree. With 250 viewers and seed 77101 at 7a86c480, real clients had 6.4% bad minutes, 77% clean stretches and 3,122 kbit/s, and the simulator 5.7%, 78% and 3,083.
The same real run on a slower machine, where packets were 130 ms late (p99), had 70% bad minutes and 1,234 kbit/s. So a starved lab alone can make the difference.

## The third table: with the rules for a full edge

The same run at a6638df6, with [those rules and half the reserve](a-full-edge.md). Again the server that lost power was the standby. A fifth of all CPU was stolen, and the tunnel was 405 ms late at p99.

**64 viewers broke promise 3, and one promise 4. 10.7% of minutes were bad.** They played 3,037 kbit/s, and servers sent 20%. So the bitrate rose by a tenth, and the broken promises trebled.

| Phase | Half done | 90% | 99% | Last | Limit | 90%, before |
| --- | --- | --- | --- | --- | --- | --- |
| Click to picture, in the first 35 s | 0.9 | 1.7 | 2.9 | 3.4 | 0.4 | 1.6 |
| The same in the crowd | 1.0 | 1.7 | 3.2 | 4.0 | 0.4 | 1.6 |
| Click to the first packet of the mesh, in the first 35 s | 3.1 | 5.1 | 7.1 | 33.2 | 1.2 | 5.0 |
| Click to 720p or better, in the first 35 s | 7.3 | 24.9 | 60.6 | 134 | 0.4 | 34.8 |
| The same in the crowd | 8.9 | 16.2 | 52.3 | 72 | 0.4 | 14.4 |
| A segment, from birth to decoded | 0.51 | 1.05 | 1.41 | over 6 | 0.17 | 1.02 |
| The picture stands when two edges die | 0 | 0 | 0 | 3.0 | 0 | 0 |
| The cut-off region's last stall ends, after its return at about 135 s | 1.6 | **5.1** | 6.0 | 6.1 | 0.3 | 2.5 |

| Machines | Computing | In the kernel | Disk | Stolen | Idle | Line used |
| --- | --- | --- | --- | --- | --- | --- |
| Origins, before the crowd | 8 | 12 | 1.8 | 18 | 61 | at most 141 of 350 Mbit/s |
| Edges, before the crowd | 7 | 21 | 0 | 18 | 53 | 67% |
| Edges, in the crowd | 9 | 25 | 0 | 20 | 46 | 88% |
| Edges, at the return | 9 | 25 | 0 | 12 | 54 | 79% |
| Clients, at the return | 19 | 28 | 0 | 19 | 35 | |

The last ones are the returning region's: 2,849 of the 3,686 missed segments fall in the ten seconds around its return, when one of its two edges is nearly at its line. Six points of the bad minutes are again short stalls of settled viewers.

The simulated arena of 20,000 moved the same way, though on another seed (8902): 97 broke promise 3 and one promise 4, 3.8% of minutes were bad, and they played 3,277 kbit/s with 14.4% from servers. Before, it was 29, 1.5% and 2,789.
**So ten seeds of 2,000 were again too few or too small to judge the smaller reserve.** They had shards of 500, and these have 1,000. Which shards broke was not traced, and neither run has a second seed.
The first thing to try is `kLiftedShare` at 0.7 with the new rules, on several seeds of 20,000.

The same machines ran both sweeps on fresh seeds, with at most 40 viewers each. 41 of 300 events with edges failed, and 15% of the minutes were bad. So did 44 of 1,000 without, with 24% bad. There were 368 breaks of promise 3, four of promise 4, and none of the others.

## Where the simulator's own time goes

The finals with 80,000 viewers at b2691eab took 21 minutes on 32 cores: 531 minutes of CPU, so the threads were busy for 79% of the time, and about 18 GB. Every promise held, with a decode p99 of 322 ms.
An arena of 2,000 takes 50 minutes of CPU. That is why the collapse above was found late: a change could be tried on a few seeds only every six minutes.
An arena of 20,000 at 7a86c480 (seed 8901) took 21 minutes on 32 cores, 500 minutes of CPU and 13 GB. 29 of 22,600 viewers broke promise 3, 1.5% of minutes were bad, and they played 2,789 kbit/s with 15.3% from servers.
