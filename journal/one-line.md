# An edge has one line

All figures are simulated, one run each. An edge's death is chaotic: on one seed, two variants may kill different edges and differ tenfold. So trust only what shows on several seeds.

## Problem

With [counted places](counted-places.md), the arena of 1,000 viewers (seed 7841) had 2.3% bad minutes, 8 broken promises and 1.8% retries, and one of 2,000 had 8 and 17%, with 35 and 193 broken. Every host of the first was traced.

| Cause | Points of bad minutes | Broke promise 3 |
| --- | --- | --- |
| DSL lines. Mostly a page's rescue stream overfilled the line, and the page left the mesh between keyframes | 0.93 | 7, and 1 phone |
| Joiners of the crowd whom all edges refused | 0.38 | |
| Narrowed lines that played over 3 s behind | 0.32 | |
| Native viewers, mostly at their start | 0.14 | |

Six seconds after the death, the other edges sent 140 to 149 Mbit/s of 150. Their queues stood, so their roots' lanes came late, and whole shards asked for help: 1,900 streams in 13 s against 317 for joiners, and 40 to 58 Mbit/s of repairs at each edge.
The shard paced itself to the whole line, less the streams' nominal rate, and the web server was not paced at all.

The first suspects were wrong. Uneven shards are not needed for it, and an edge that takes no orphans collapses too.

## Keeping the line from filling

400 viewers at four edges of 60 Mbit/s, with the crowd and the death.

| Seed 11 | Bad minutes | Told to retry | Broke |
| --- | --- | --- | --- |
| Before | 5.7% | 7.6% | 0 |
| **The shard leaves the streams what they really send, and 8% more** | 0.8% | 0.9% | 0 |
| Only this: rescues in a high rung are refused at a queue of 0.3 s, and joiners at 1.5 s | 19% | 0.2% | 41 |
| Both, and repairs are offered only from what is spare | 7.9% | 0 | 2 |

Refusing rescues only moves the harm from joiners to those who watch. And admission bounds no rate: the web server still sent 55 Mbit/s beside 30 of UDP.
So backlogs now wait in `stream::Backlogs`, in the order of need. On seeds 12 and 13 that took bad minutes from 8.4 and 7.0% to 2.5 and 2.7%.
A third of the rest were joiners whose keyframe had aged while they waited. It is now chosen when their turn comes, and seed 13 then had 1.1%.

At 2,000 viewers, on the two seeds above, all this gave 1.0 and 3.8% bad minutes, 2 and 22 broken, no retries, 3,725 and 3,099 kbit/s, and 13 and 15% from servers.
**Those seeds were lucky.** On four fresh ones, 1.4 to 30% of the minutes were bad, and 8 to 868 broke.

## Thin edges

With 120 viewers, the bad days' edges have 18 Mbit/s, and one root for each rung takes 12. One edge was wholly booked, refused every stream, and still let viewers climb to 1080p.
A rung is now closed if its roots would leave no room. **That costs such an edge its top rung.**

| 120 viewers, in shortened copies | Broke promise 3 | Bad minutes | kbit/s |
| --- | --- | --- | --- |
| A region returns: paced backlogs alone (two seeds) | 19, 14 | 19%, 18% | 2,139; 2,685 |
| With the closed rung, and a second form of the pacing (four seeds) | 1, 1, 1, 0 | 0 to 2.2% | about 1,950 |
| Half the upload: paced backlogs alone | 0, 55 | 5.8%, 84% | 2,155; 1,479 |
| With the closed rung | 0, 0, 0, 0 | 0.8 to 1.6% | about 1,880 |

The two files themselves, with seed 5501, went from 9 and 8 broken to none, and from 3,001 and 2,409 kbit/s to about 2,100.
**This avoids the trouble and does not cure it.** With two edges of 60 Mbit/s, which keep 1080p, 8 of 200 broke when half the upload vanished, and 29% of the minutes were bad.

## What still collapses, and what did not help

At the death, 720p goes late first, and 1080p last or never. In the minute before, 720p borrows 5 to 20 streams from the edge. The crowd's streams displace those loans, and late pages then open more streams.
In one run, two edges that took no orphans ended with 290 streams each. The web server sent 230 to 317 Mbit/s of 300, and the shard 80 to 90. So the pacing does not bound a lasting demand: admitted streams may take all that roots and dependents leave, and backlogs a fifth more.

The arena with 2,000 viewers, cut at 105 s, on seeds 7911 to 7914. Each row adds to the one before, but the mesh and the page changed between them too.

| | Bad minutes, % | Broke promise 3 |
| --- | --- | --- |
| The rules above | 5.0, 6.0, 1.4, 30 | 26, 49, 8, 868 |
| Newcomers' lateness cuts no booking; nobody hurries out of a sound rung; climbers borrow 6% of the line; relays keep their loans; thin rungs are left sooner | 26, 2.9, 18, 10 | 386, 6, 130, 38 |
| Relays keep a tenth of the line, and carriers are called earlier | 7.3, 8.8, 20, 20 | 34, 16, 266, 215 |
| Nobody enters a rung that lives on loans (without 7912) | 33, 3.5, 30 | 805, 3, 646 |
| A late base rung cuts no booking; or pages with neighbors get 60% of the streams' share, and the shard yields at keyframes; or all three | 24 to 33 | 200 to 1,059 |

**None of it is kept.** Each rule answered something that a trace showed, and together they are worse: a shard that steps down less stays late for longer. They were not tried one by one at that size, and at 400 viewers the death does not collapse, so small runs could not tell.
`unlanded/calm-base-rung.patch` (against 83bd936d) has them with tests, but for the yield at keyframes. That one delays roots, and took 200 viewers with halved uplinks from 3 broken to 103.

## Other audiences

With most of that patch; 240 viewers, four edges of 36 Mbit/s, one seed.

| | Broke | Bad minutes | Told to retry | kbit/s |
| --- | --- | --- | --- | --- |
| Sharers have 1.5 to 5 Mbit/s | 0 | 2.4% | 0 | 886 |
| 70% phones | 0 | 0.5% | 0.4% | 1,043 |
| The audience quadruples in 8 s | 0 | 2.6% | 10% | 1,368 |

The last is near what the lines allow: 22 joiners a second each take about 5 s of the lowest rung and a backlog, which is 100 of the edges' 144 Mbit/s.

`sweep --edges --seed 620001 --count 40 --max-viewers 40`, without the patch: 2 events broke promise 3, and 11.7% of the minutes were bad.
In 620037 native uplinks fall to 36 to 80 kbit/s just as an edge drains. In 620011 keyframes are 8 s apart, and a viewer that returns from a fault misses 1.2 s. Neither is mended. In similar events, most bad minutes began in a viewer's first 20 s.

## Next

1. Bound the streams of pages that still have neighbors, by itself, and keep the base rung's loans ahead of them. Judge on at least four seeds of 2,000 viewers.
2. Find why 720p goes late first. Two suspects: a carrier's pacer serves its own rung before the carried one, and those who come from 1080p bid for the top of 720p's trees while their uplinks are still full.
3. Dependents, a fifth of the audience, stay in 360p. By arithmetic 480p would add 14% to the geometric mean, for under a point of the servers' share.
4. A shard moves only a fifth of its viewers at a time, and each takes 6 s, so a crowd that entered in 360p needs half a minute to leave it.
5. `EdgeChoice` keeps the first edge that it hears. With queued backlogs, the first that sends video would spread a returning region better.
