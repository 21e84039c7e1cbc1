# Few carriers, and an edge that stays the last choice

All figures are simulated, on data channels unless a row says RTP, and one run each. A run of this size has 0 to 4 viewers with a bad minute by chance, so **bad minutes decide nothing here**.

- The *shard* is the arena's audience, ladder and churn in one region: 200 viewers in 15 s and a raid of 50, at an edge of 150 Mbit/s, for 80 s.
- The *pinned shard* has 170 viewers, no raid, and a temporary patch that fixes the steering: sharers get 1080p, captives 480p, and all others 720p. Otherwise the steering's feedback hides what the mesh does.

## Problem

The arena played 3,043 kbit/s with 22% from servers. It was not known whether the mesh lacked places, or what it spent them on.

## The account

`tools/account` adds up a run in which every host is traced. This is the pinned shard from 38 s on, before these changes, in percent of the played bytes. It plays 3,646 kbit/s, and nobody stalls.

| Sent and not played: 50 | Measured | The least on data channels |
| --- | --- | --- |
| A second rung at carriers | 18 | About 6: each would give 5.7 streams for the one that it takes |
| Headers of coded packets, on all rungs | 17 | 17 |
| SCTP's acknowledgements | 5.4 | 4 |
| Repairs and lanes' packets that raised no rank | 2.6 | 0 |
| Statuses, orders, handshakes, padding, the origin's feed, and HTTP beside the mesh | 7 | 3 |

So **35% is out of reach without RTP**: the least adds up to 30, with no joiner and no switch. While an audience climbs, the second rung of the climbers adds 9 to 18.
The edge sent 6.6 as coded packets, about half of it to roots, and 2.1 by HTTP. A settled shard therefore meets the servers' share. What misses it is the ramp, the raid and the page's own files.

| What limits places | |
| --- | --- |
| Upload | No. 5.3 Mbit/s a viewer can be booked, and 3,600 kbit/s needs about 4.7 with today's carriers |
| **Seats** | Yes. A carrier had 7 to 16 free lanes and no free seat, since its children took 2.1 lanes each. At 3.3 it would use its uplink |
| **SCTP's window** | It sets the seats: 5 parents at 1080p and 3 at 720p. By RTP, 720p has 1.9 |
| A tab's CPU | It caps fibre at 20 Mbit/s, which 1080p's seats could hardly exceed |
| NAT | Only native viewers reach the 15% behind symmetric NATs. Each has seats for 8, so the arena's 2% just suffice |

**Wrong guess: joiners and climbers are slow to find parents.** A joiner orders its first lane 0.4 s after it has reached the shard, and a climber after 0.2 s. The rest of a climb's 6 s is its probe and its proof. So the tracker still names no parents.

## Three faults of the deep buffer

- **A leaf preferred the edge to a viewer.** The prices of a move and of a seat grow with the slack, to 360 or 520 ms, and the edge's toll had stayed at 450. Captives took 20 s to move to a host, if they moved at all. The toll now grows too.
- **A gap of 200 ms withdrew a whole tree's offers.** A keyframe that waits for windows makes such a gap. Each child then called its own lanes cut off, up to 1,200 times a second in a shard of 90, and orders were refused just then.
- **Patience ran until the page opened its stream.** With the repair timer's own margins, some holes were first ordered at 1.3 to 1.5 s.

## Each change

| Pinned shard, from 38 s, seed 41 | Sent, not played | Carriers | Edge, coded | Connections a viewer and minute |
| --- | --- | --- | --- | --- |
| Before | 50.3 | 18.0 | 6.6 | 29 |
| The toll, patient offers, captives that search, and 24 connections kept | 50.4 | 18.3 | 5.8 | 15 |
| And carriers give 90%, not 60%: 25 of them in place of 42 | 47.3 | 13.5 | 6.0 | 25 |
| And one new parent at a time, counted as 2.3 parents, with the two rules for joiners and the one for climbers below | 43.6 | 11.9 | 5.4 | 26 |

With free steering, the first two rows took the shard from 3,054 and 2,359 kbit/s to 3,321 and 2,595 (seeds 21 and 22), with a point less from servers. Bad minutes were 0.9 and 1.3% before, and 0.4 and 2.3% after.
The arena's first 110 s with 500 viewers went from 3,049 to 3,147 kbit/s and from 76 to 71% not played, but from 3.4 to 4.5% bad minutes, most of them at full edges.

A *hole* is a span of 2 s in which a viewer finished a repair at over 1.5 s. Many are the viewer's own hiccups.

| Pinned shard, from 15 s, seeds 42 and 43 | Parents at 720p | Repairs | Holes |
| --- | --- | --- | --- |
| After the first two rows above | 3.0; 3.2 | 3.5; 4.8 | 128; 212 |
| Only: one new parent at a time, thin uplinks give nothing, and only givers are named | 2.8; 2.7 | 3.7; 5.0 | 130; 183 |
| Only: a relay whose parent is quiet repairs at once, and other relays wait a third longer | 2.8; 3.2 | 3.2; 4.4 | 133; 197 |
| Both without that longer wait; patience ends 0.5 s sooner, and the edge's toll on repairs later (**kept**) | 2.7; 2.8 | 4.0; 5.4 | 118; 156 |
| And two fifths less patience (not kept: with doubled loss, repairs rose from 7.7 to 10.1) | 2.7; 2.8 | 4.5; 6.5 | 114; 141 |
| The kept row, on a later page and edge | 2.6; 2.7 | 4.3; 5.1 | 119; 153 |
| And carriers are called at 82% of a rung's places, not 102%, and hosts count for 8 captives (**kept**) | 2.7; 2.7 | 4.0; 5.9 | 90; 146 |

The first row had 1 viewer with a bad minute in these two runs, and the next four had 4 or 5 each. Those that were traced were pages that opened a stream on a narrow line, or misread a hiccup. The last two rows had at most 1 a run.
In the first kept row, joiners also ordered no repairs at the edge. The rule for thin uplinks was not measured alone. It came from a tab with 700 kbit/s that gave one lane, queued its own acknowledgements for 400 ms, and broke promise 3.

| Tried and left out | |
| --- | --- |
| Climbers borrow nothing from the edge | 1 to 2 points less from the edge, but on one seed 57 of 138 climbs to 1080p failed, against 3 of 132 |
| Joiners beside an HTTP stream borrow only after 1.2 s, and order no repairs at the edge | 0.2 points of repairs |
| Probes of the uplink rest 0.4 s, not 1 s | No gain could be seen |
| Leaves ask the edge for repairs only 1.1 s before playing | 0.3 points less in repairs, and 1.3 more by HTTP, in a run that had two other changes |
| A tab whose control traffic takes 30% of its uplink searches less, and a thin one gives nothing in any rung | With 36 of 60 viewers on 600 to 1,100 kbit/s, four seeds: 175 holes for 192, and 0 bad viewers for 1, which may be noise. Handshakes still take up to half of such a line while it joins |
| Moving lanes in order to free seats | 2.5 parents, but five times the moves at 1080p |
| Carriers of single lanes | Not built. Each child would take six seats, and seats are what carriers lack |

## A host behind a narrow downlink

A native viewer whose downlink had narrowed stepped down to the captives' rung, and there served 88 lanes to 16 browsers. Their acknowledgements took a third of its line, and it missed 12 s.
A viewer that has measured its downlink now books only what it has room to be answered for. `scenarios/own-delays/narrow-host.toml` broke promise 3 on 2 of 4 seeds before, and on none after. The shard with a tenth of its viewers narrowed played 3,186 and 2,971 kbit/s with the rule, and 3,172 and 3,116 without.

## Not landed: the lower rung first

In arenas of 2,000, it is always 720p that collapses after an edge's death: in one shard 261 of its 381 viewers were late, and 3 of 354 in 1080p. A carrier's pacer serves the watched rung first, and all rungs have their keyframes at once, so 720p does the waiting at every hop.
A patch reversed that order, and [has since landed](a-full-edge.md). In a calm shard, 720p then decoded up to a fifth sooner, and 1080p a fifth later.

| One shard of 300 with a raid of 90, seeds 71 to 74 | kbit/s | Bad minutes, % | Broke promise 3 |
| --- | --- | --- | --- |
| The watched rung first | 2,592; 1,932; 2,531; 2,313 | 0.4; 3.4; 1.1; 0.7 | 0; 2; 1; 1 |
| The lower rung first | 2,591; 2,081; 2,182; 2,275 | 0.2; 3.0; 0.7; 2.1 | 0; 0; 2; 4 |

That is no gain. But none of these shards collapsed, and the patch was not run in a large arena, where the trees are deeper.

## RTP and doubled loss

| Pinned shard, whole run, seed 42 | kbit/s | Servers | Sent, not played | Decode p50 / p99, ms | Broke promise 3 |
| --- | --- | --- | --- | --- | --- |
| Data channels | 3,685 | 21.9% | 62% | 283 / 1,130 | 0 |
| Data channels, doubled loss | 3,508 | 24.0% | 76% | 395 / 1,246 | 1 |
| RTP | 3,734 | 19.0% | 54% | 233 / 920 | 0 |
| RTP, doubled loss | 3,704 | 18.6% | 54% | 245 / 935 | 0 |

## Next

First, the collapse of 720p when a dead edge's shard joins another in a crowd. Try the patch above with 2,000 viewers. In that trace the shard also went from 64 to 215 carriers in 6 s, and each takes a stream before it gives one: call them only as fast as they find lanes.

1. **Captives still spend most of an arena in 360p**, which is most of what the geometric mean lacks. They share one rung with the edge's own dependents, and it falls whenever hosts are away: a host stops carrying while it climbs.
   Let hosted captives have a rung of their own, and let a host carry through a climb. But the edge must be able to catch them. When two hosts of a shard of 40 narrowed together, 18 captives stalled at its edge of 60 Mbit/s.
2. **A climb takes two rungs for 6 s.** Where the downlink is known to be wide, it could order all lanes at once.
3. **A third of the repair requests are for packets that came and raised no rank**, and over a quarter of those are refused, since no neighbor has decoded yet. A leaf could wait.
4. Carriers that pass on all lanes alike, without a home lane, would give each child three lanes.
