# What collapses a shard when its edge is full

All figures are simulated, one run each. A *cut arena* is `arena.toml` with 2,000 viewers, ended at 105 s. *Half* is `half-the-upload.toml` with 2,000, ended at 100 s.

## Problem

When an edge died in the crowd, the other edges' lines filled and large shards went late: up to 62 of 2,000 viewers broke promise 3, with 30% of the upload [in reserve](a-reserve-of-upload.md).
With 10% in reserve, one run had 841. We had blamed the pages' rescue streams, and meant to bound them.

**That was a wrong guess.** One cut arena with every host traced showed that the streams come last. This is a shard that took no orphans.

| Second | 79 | 81 | 83 | 85 | 87 |
| --- | --- | --- | --- | --- | --- |
| Decode age at those who share 1080p, ms | 318 | 390 | 433 | 555 | 955 |
| The same at carriers of 720p | 336 | 309 | 337 | 614 | 895 |
| Free lanes at each carrier | 10 | 11 | 13 | 16 | 18 |
| Repairs ordered, thousands | 7 | 19 | 35 | 60 | 72 |
| Viewers sent down to 720p | 1 | 43 | 60 | 0 | 34 |
| Streams requested | 11 | 26 | 147 | 510 | 791 |

Upload was never short, and both rungs aged together. So the delay had to be near the top of the trees, and the code had three places for it. The fourth is in the table.

- **The roots waited in the edge's pacer.** It leaves the web server its share, and what is left went to the rungs in turn, repairs included. By arithmetic, a keyframe that took 50 ms took 300.
- **Live streams were not paced.** 200 of them have their keyframe at once, which is 200 ms of the line, and its whole buffer.
- **A carrier sent its own rung first**, so 720p waited behind 1080p's keyframe at every hop.
- **The count moved dozens down in one second**, before anything was late, because joiners take before they give. Relays that leave tear the top rung's trees, and all movers borrow from the edge.

Near an age of 0.8 s, relays repair what their lanes still bring, which doubles the load.

## Which rules help: the question for many machines

One run takes 30 minutes of CPU, and seeds differ tenfold. Earlier trials, of four runs for a bundle of rules, could tell nothing.
So each rule was in half of 64 cut arenas, on 8 seeds, in a factorial plan, with 10% in reserve. 60 finished. The factors are a least-squares fit to the logarithm, with one term for each seed.

| Rule | Bad minutes, times (± 20%) | 1 + broken, times (± 30%) | kbit/s (± 24) | Kept |
| --- | --- | --- | --- | --- |
| Carriers send the lower rung first | 0.54 | 0.43 | +16 | Yes |
| At most 4% of a shard, and six, are on their way down, unless they are late or uplinks fell together | 0.60 | 0.66 | +123 | Yes |
| Live streams take turns at the streams' pace, and count 15% of overhead (not measured apart) | 0.63 | 0.51 | +95 | Yes |
| Roots go before all else, on a pacer of their own | 0.71 | 0.70 | +72 | Yes |
| Lateness calls no more carriers | 0.82 | 0.62 | +34 | Yes. It is less code |
| Rungs under the top get a root for every 25 takers, up to a tenth of the line | 0.83 | 0.56 | +53 | Yes |
| A late lane moves no more often than others | 0.97 | 0.72 | −15 | No |
| No repair while the lane still trickles | 1.05 | 1.05 | −118 | No |
| Nobody hurries out of a sound rung | 1.32 | 1.19 | −6 | No |

The first had been [tried before](few-carriers.md#not-landed-the-lower-rung-first), in shards that were too small to collapse, and showed nothing.
Bounding the rescue streams was built, and never run: none of the twenty whole arenas below collapsed without it.

A second plan had the first four rules and no reserve, in 40 runs on 5 seeds, of which 38 finished.

| Rule | Bad minutes (± 17%) | 1 + broken (± 30%) | kbit/s (± 10) | Kept |
| --- | --- | --- | --- | --- |
| More roots, again | 0.74 | 0.61 | +61 | Yes |
| Lateness calls no carriers, again | 1.06 | 0.99 | +27 | Yes, though two plans show no clear gain |
| A carrier that has lost its edge may go to the backup, whatever its seats and suppliers | 0.74 | 0.86 | +5 | No: it had no test in time. See Next |
| It stays there for 1.5 s | 0.96 | 1.02 | +8 | No |
| An uplink must be 35% of its rung, not 22% | 1.00 | 1.04 | +34 | No |
| The lent rung rises sooner, and may take 62% of the line | **1.51** | 1.47 | −14; geometric +10 | No |

The last was to get the captives out of 360p. It did not, since the crowd sends them back, and their move then falls in the worst seconds.
All these switches are in [one patch](unlanded/full-edge-switches.patch), against 7a86c480.

## The reserve

The arena no longer needs one. But the more viewers have the top rung, the more must move when upload vanishes.

| The higher rung's share of the places | Whole arena, 2,000: broken | Bad minutes | kbit/s | Half, seeds 9201 and 9202: broken | Bad minutes |
| --- | --- | --- | --- | --- | --- |
| 70%, before these rules (8 seeds) | 1 to 62 | 0.5 to 11.8% | 2,515 to 3,208 | 47; 25 | 5.8; 4.0% |
| 70%, with most of them | not run | | | 36 to 63; 13 to 35 | 4.4 to 10.4; 2.0 to 9.0% |
| **85%** (10 seeds) | 0 to 4 | 0.5 to 1.1% | 3,178 to 3,671 | 58; 47 | 13.5; 8.4% |
| 100% (3 seeds) | 2 to 3 | 0.5 to 0.9% | 3,573 to 3,626 | 73 to 129; 58 to 114 | 14.6 to 23.7; 15.8 to 18.6% |

**We chose 85%, and it is a trade.** The arena gains about 480 kbit/s, and the bad day has twice the bad minutes. With 100% the arena would meet its 3,600 kbit/s, and the bad day would have three to four times as many.
Nothing that a shard measures foretells such a day, so it is still a constant.

## Where it stands

No rule was chosen on these seeds. 8101 to 8118 are those of the earlier table, and 9411 and 9412 are new.

| Viewers, seeds | Broken | Bad minutes, % | kbit/s; geometric | Servers |
| --- | --- | --- | --- | --- |
| 1,000, 8101 to 8110 | 0, 1, 2, 0, 0, 0, 1, 1, 2, 0 | 0.7, 1.6, 0.3, 0.3, 0.3, 0.4, 0.4, 0.4, 0.5, 1.1 | 3,034 to 3,627; 2,266 to 2,679 | 14 to 17% |
| 2,000, 8111 to 8118, 9411, 9412 | 0, 1, 1, 2, 0, 1, 4, 0, 1, 1 | 0.7, 0.9, 0.5, 0.6, 0.5, 1.1, 0.7, 0.6, 0.5, 0.5 | 3,178 to 3,671; 2,383 to 2,677 | 13 to 15% |
| A region returns, 2,000, 9302 | 28 | 1.8 | 3,327; 2,417 | 21% |

Two small changes came after these runs, and are in none of them.

- **Only roots that pass their lane on go first.** Leaves in an edge's normal places had delayed its HTTP streams by 80 ms, which `Feeder.DoesNotWait…` showed.
  The threshold is the third that was tried. Each of the other two tipped one story or saved run, of two that are chance: the old code fails `Crowd.ThatTheMesh…` on 5 of 12 shuffles and `step-down.toml` on 2 of 12, and forms of the new one on 1 and 0 of 12.
  `FullEdge.ThoseWhoWatch…` also admits 13 in place of 14 on about one seed in 30.
- **A cut-over whose switch point has been played chooses the next.** The old rung's repairs had ended at that point, so the viewer skipped. `step-down.toml` showed it.

The sweep of 40 small events with edges was run once, with no reserve and the two rules for the backup: 4 failed, against 2 before, with the same 12% of bad minutes. The two new ones, 620020 and 620025, are not traced.

**Two small edges are not mended, and their worst runs are worse.** With 88 pages, of whose two edges one dies in a crowd, eight seeds had 4, 2, 0, 1, 2, 1, 11 and 4 broken before these rules, and 0, 1, 5, 0, 0, 17, 37 and 1 with them.
Release 2f768ab7, which played far lower rungs, has none on twelve seeds. It is not traced. The first suspect is the limit on steps down, since so thin an edge can lend little meanwhile. The second is that captives now wait behind the roots.

No single rule is the cause. With the switches' build, on seeds 1 to 8 of `edge-dies-in-a-crowd.toml`:

| Rules | Broken | Bad minutes, mean |
| --- | --- | --- |
| All | 2, 0, 4, 0, 0, 18, 19, 1 | 32% |
| Roots do not go first | 5, 0, 0, 0, 0, 9, 5, 1 | 16% |
| Live streams are not paced | 10, 0, 0, 1, 1, 22, 0, 2 | 18% |
| No limit on steps down | 2, 0, 4, 1, 0, 18, 19, 1 | 32% |
| No more roots | 2, 0, 3, 0, 0, 17, 20, 1 | 29% |
| A reserve of 30% | 4, 8, 1, 0, 0, 16, 6, 0 | 19% |
| With `ORPHAN` | 7, 7, 4, 0, 0, 14, 19, 0 | 26% |

So the first suspect was wrong, and the second may be right. In seed 7 the edge's 44 Mbit/s are full from a second after the death until the end.
Its 31 captives alone need about half of that, and 25 to 33 streams stay open beside the lanes, with 263 refusals in 11 s. Yet the shard's base rung stays 720p for four seconds, and its grants there rise from 9 to 30.
A shard's grants count viewers' upload, and not whether the edge's line can carry their roots and loans. That is the next thing to try.

## The 18 broken promises of those 20 arenas

| How many | Who | Cause |
| --- | --- | --- |
| 6 | A native viewer whose downlink fell to 1.5 Mbit/s | It jumps to 360p in 0.5 s, and then gets too little for 6 to 27 s. In earlier traces it read 80 to 800 kbit/s on that line. The suspect is the handshakes of captives who look for an open host. Shards of 120 and 160 do not show it (9 runs) |
| 4 | A page whose downlink fell | Its hole begins before, or ends after, what the contract excuses |
| 5 | A phone behind a symmetric NAT | Not traced. Three fall in the 15 s after the edge's death |
| 1 | Such a phone after its own cut | It began one keyframe too late |
| 2 | A page that was cut off within a second of its click (promise 4) | No byte of it has come, so nothing of ours runs. In the one that was traced, the cut fell in the TLS handshake, and the server's TCP had backed off for 8 s beyond the client's first retry |

In the factorial runs, a quarter of the single breaks were DSL lines with under 720 kbit/s of upload. Some had climbed to 1080p: a tab that serves nobody keeps its first estimate of 2 Mbit/s, and the rule for thin uplinks asked that only of settled viewers, and went by their grant.
It now goes by what they watch. None of the 18 is such a line. That rule was not measured alone.

**Two faults were the lab's.** Its edge lacked the real one's `FeedWatch`, so one that was cut off kept its streams. With it, a returning region of 300 went from 4 and 4 broken to 1 and 0, but one of 2,000 still has 16 to 38.
And its page spoke 3.5 s after the picture stopped, where the real one does after 2. A real client on a starved machine had so been silent for 4.04 s. The other such client had no picture yet, and was 0.5 s late with its notice, which is not mended.

## Next

First the two small edges above, which take seconds to run. Then:

1. Native viewers on a narrowed line are a third of what is left. Count what fills their downlink in seed 8114, host 1570.
2. Land `ORPHAN` of the patch, with a test. At a death, the top rung's roots order at the backup after 0.17 s, and carriers after 0.6 s or never. So 171 orphans in 720p opened streams in one second, and 58 with it, on another seed.
3. When upload halves, all of the top rung cuts over at once, and 720p's carriers leave their seats just then. A gentler way down would free the last 15%.
4. Trace the returning region at full size. Its pages begin one keyframe late, and a page that knows when its line came back could ask for an older one.
5. A fifth of the audience is still in 360p. Hosted captives need a rung of their own, apart from the edge's dependents.
