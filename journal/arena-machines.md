# The arena on real machines

**Problem.** With 500 real clients on one machine of 32 cores, `arena.toml` collapsed when an edge died in the crowd: 287 broke promise 3, where the simulator
breaks 3 ([real-clients.md](real-clients.md)). The clients took 25 of the cores. So that machine has left two questions:

1. Is the collapse the product's, or that of servers and clients that share starved cores?
2. Do edges on separate machines carry 10,000 real clients, when a quarter of them lose power in a crowd?

The first needs one machine that runs nothing else, with traces, and then the same audience on a few machines with cores to spare. The second needs 20 times the cores.

## The tool

| Option | Verdict |
| --- | --- |
| `mixcast-lab clients` on each machine, over the bare network | Not used. It has no lines, NATs or churn, and its summary is not the contract's |
| The same with `tc` | Not built. It would be a second model of the links, and has no NATs |
| **A forwarder on each machine, joined by a UDP tunnel** | Chosen. `host` and `judge` then run the same scenario, links and checkers as `run` |

A label of 12 bytes takes the IP header's place, so the hosts' largest packet fits an MTU of 1,500. A packet waits at its receiver until the modeled path would have delivered it,
which hides the real delay. The machines were AMD EPYC VMs, whose speeds vary, and whose network is itself a tunnel: one carried about 39,000 packets a second to another.
The delay between sites is the scenario's. All figures are of real processes, one run each.

## The collapse is the product's, and starved cores deepen it

`arena.toml` with 500 clients. *Before* is 11a6cebe, and *after* has the three fixes below.

| Machines | Code | Seed | Broke promise 3 | Bad minutes | kbit/s | Servers |
| --- | --- | --- | --- | --- | --- | --- |
| One of 32 cores, 7 to 22% stolen | Before | 8601 | 407, and one broke promise 4 | 91% | 782 | 92% |
| 16; 60 cores for clients, up to 94% busy | Before | 8601 | 92 | 41% | 1,530 | 52% |
| 16; 80 cores for clients | Before | 8601 | 51 | 19% | 1,822 | 45% |
| The same | After | 8601 | 3, and 5 in a second run | 13%, 12% | 1,796, 1,814 | 44%, 42% |
| One of 32 cores, none stolen | Before | 8601 | 51 | 42% | 1,403 | 55% |
| The same | After | 8601 | 11 | 12% | 1,752 | 45% |
| The same | After | 8602 | **105** | 42% | 1,511 | 47% |
| Another of those | b39d25cd | 8603 | 30 | 22% | 1,895 | 43% |
| The same | b39d25cd | 8604 | 11 | 10% | 1,717 | 45% |

With a machine for each server, `LoopRate` cut nothing, and 51 to 92 viewers still broke the promise. So our guess, that stalls trip the edges' admission, named only a part. The traces show three faults.

**An edge overfilled its own line.** From 70 s on, the edges sent 75 to 81 Mbit/s into lines of 75, and `ServerRate` found queues of 80 to 190 ms about twenty times a run.
A feeder lends up to a tenth of the uplink to native viewers, and the shards paced themselves as if it sent nothing. Its rate now counts like the web server's, and 2 and 5 such cuts were left.
The other two fixes have nothing to act on while the origin is idle and no host stalls, so we put the gain on 16 machines down to this one. They were not run apart.

**`LoopRate` was a ratchet.** On the starved machine the origin cut its rate 15 times, from 341 to 45 Mbit/s, and mostly by 6 to 8%. It was not short of CPU: it stalled for longer than its pacer's burst,
lost that share of any rate, and found itself behind at every keyframe. A tick that finds the pacer's queue not yet drained now ends the sample.
In virtual time, a server that loses 40 ms of every 400 fell to a tenth of its rate in 20 s, and now keeps all. A relay that is truly slow still finds its limit, simulated and real.

**Viewers displaced feeders.** Joiners whom full edges turn away go to the origin's own mesh. There feeders waited in one queue with them, and after those cuts were evicted, so that every edge was late.
The trackers now mark feeders in their verdicts. A feeder outranks all viewers, and its packets have a class of their own. A head start in the live class would have hidden the viewers' lag from `LoopRate`.

A lone client also slept twice a turn, once for its pace and once for its sockets. It now sleeps once. That took its CPU from 7.6 to 7.1% of a core, which is within the difference between machines.

**One machine is still too small.** Every run on it fell to 5% of idle time or less. Seed 8602 came through the edge's death with few glitches. Its viewers then climbed until 1% was left, and it broke down from 110 to 130 s.
Late viewers order more repairs and open more channels, which takes more CPU. That is not mended, and no run has kept promise 3.

**The [cheaper mesh](arena-economy.md) is on that brink too.** With those fixes and its calm lanes and 720p from the start, seed 8602 broke promise 3 for 6, at 2,534 kbit/s with 27% from servers.
Seed 8601 collapsed from 88 to 122 s, and broke it for 366. Churn and repairs rose fivefold or more, the machine had 2% left, and the level first fell at 103 s.
We judged it by that seed at first. The second seed reversed the order, so these runs cannot rank the two meshes by promise 3.

## 10,000 clients

255 machines in three sites: 220 of 8 cores with about 45 clients each, 32 edges of 187 Mbit/s, an origin, its standby, and one for the time and etcd.
The scenario is the arena, but for the number of edges and an origin of 350 Mbit/s, which are what such a machine's network carries. So some feeders hang on other feeders.
The faults are real. A machine that loses power loses its processes and what they have not synced.

| Second, within 3 | Fault |
| --- | --- |
| 48 to 60 | The origin loses power |
| 78 to 115 | Eight edges, half of those in the largest site, lose power while 2,000 viewers join |
| 124 to 134 | The smallest site is parted from the others, with its six edges and a fifth of the audience |

Both runs have seed 8611, and 11,300 viewers in all. Every one's record was checked.

| | With the three fixes | c4713edd |
| --- | --- | --- |
| Promises 1, 2, 4 and 5 | held | held |
| **Broke promise 3** | **467** | **315** |
| Played on time, of 38 million segments | 99.87% | 99.91% |
| Of the misses, born from 70 to 100 s; from 130 to 140 s | 7%; 90% | 15%; 77% |
| Bad minutes; worst class | 14.0%; 33% | 13.6%; 32% |
| Start p50 / p99; the crowd's p99 | 1.01 / 2.5 s; 3.1 s | 1.00 / 2.6 s; 3.0 s |
| Told to retry | 0.3% | 0.4% |
| Played behind, p50; decode p99 | 1.97 s; 1.37 s | 1.95 s; 1.35 s |
| Mean kbit/s; servers' share | 1,656; 40% | 1,736; 37% |
| Pause at the takeover, median and worst | 1.1 and 2.9 s | 1.0 and 2.0 s |
| The real network's lateness at the worst machine, p99 | 183 ms | 139 ms |

So the edges carry the audience when a quarter of them lose power: under a tenth of a percent of those 30 s was missed. **The weak moment is a site's return.** Its 2,000 viewers ask for HTTP streams and lanes
in one second, and miss a sixth to a quarter of the next three. That is not mended. The second run came before the last changes to stepping down, 1e821f7a and 7675fb3c.

In the first run, three edges that we looked at sent 150 to 170 Mbit/s by UDP on 40 to 60% of their shard's core, when the survivors had about 415 viewers each. The origin sent 270 to 300 Mbit/s on about 0.6 cores.
Reading the 15 GB of records took seven minutes, so `judge` now reads them in parallel, and all takes two.

## Where the simulator was wrong

- **Its feeder talks only to the origin.** So it lends nothing, which hid the first fault, and no feeder hangs on another. This is not corrected.
- **Its hosts never stall**, which hid the second fault, and with it the third.
- **It counts only coded packets as neighbors**, by the sender's word, and finds 19. From outside, any DTLS record of 700 bytes counts, and that finds 22 to 30. Which is right was not traced.
  By the contract's limit of 20, none of these runs' figures count.
- With 500 clients it has 4% bad minutes, where real ones have 12%.

## Wrong turns

- The first judge of a pair across machines reported a broken promise 1 at the takeover. It had not told the checker of the takeover, and so could not allow the segments that are on both disks but were never announced.
  That run (500 clients, code of before, all three faults) also broke promise 3 for 71. Its record was not judged again.
- One thread of every edge was at 98% for five seconds after the site returned. We took it for the feeder's, busy with browsers' handshakes, but the clients' traces show few of those. It fits the web server's TLS handshakes.
- No Chromium took part: the lab's source has the shape of video, but no decoder can show it.
