# Switching rungs, and sharing upload among them

The first ladder ([ladder.md](ladder.md)) broke promise 3 in a real takeover, on narrow downlinks, and among browsers. All figures here are simulated unless
they say otherwise, with rungs of 6,000, 2,500, 1,200 and 600 kbit/s. Most are single runs, and runs are chaotic. Where rules were only tried together, it says so.

## The takeover was not the cause

Real processes, 16 viewers, two switchovers and a crash in 60 s, on a machine at a load of 60 to 100. Viewers missed exactly one second each.
The guess was that a retired origin pushes none of its successor's pieces.

| Step | Viewers who broke promise 3, on two seeds | Median pause at the four switchovers, ms |
| --- | --- | --- |
| Before | 4, 2 | 237, 116, 119, 90 |
| Serials go on, and the retired origin pushes the successor's pieces | 6, 2 | 197, 174, 151, 134 |
| `RepeatFilter` compares numbers across rungs, not serials | 0, 1 | 94, 168, 86, 65 |

So the guess was wrong. A higher rung has more pieces, and its serials run ahead. The filter took a climb for a new run of the origin, and dropped a
keyframe interval. The last viewer lost 8 s: a chunk mark in the middle of a piece hid the picture behind it, and a new run without a picture is refused.
Simulated media has no pictures, so no story could show either fault. With both mended, and the rest of this entry, three fresh seeds kept every promise.
Their switchovers paused for a median of 60 to 167 ms, and at worst 433.

The successor sends its first second of signed pieces whole. A recipe for each piece would be smaller, but the retired origin would have to split the copies again.
That was not built. A standby also learns each rung's rate from those notes: before, it split its uplink evenly for its first seconds.

## Why switches failed

Traces gave five causes.

| Cause | Rule now |
| --- | --- |
| A second swarm took 60% of the uplink at once, so a step down deepened the shortage that caused it | Each rung books what the other does not use. A claim evicts only when its place is wanted |
| The old rung's receivers were evicted within 800 ms, which no browser can follow. Two seconds later the viewer joined that rung again, to carry it | The old swarm stays, as the carried one, or drains for 5 s |
| Any choice made while the picture stood left the old rung, and lost all up to the next keyframe | Only a downlink below the rung's rate, or a dead rung, does that |
| A line of 1.4 to 1.8 times a rung cannot carry two rungs for a keyframe interval of 8.3 s | It cuts over at the switch point |
| New lanes stall a picture that plays 500 ms behind | The delay first grows to 900 ms |

These five went in together, with a limit on how fast a rung admits climbers. On the narrow downlinks, broken runs fell from 9 to 3 of 24, but the bitrate fell from about
2,060 to 1,710 kbit/s. In the audience with the finals' uplinks, 42 of 58 climbs to the top timed out.

**A climber must give before it takes.** A probe used to bid nothing and take only free places, so that it could withdraw unnoticed. A rung with 1.9 times its need in upload
has too few of those. Now that withdrawing drains, a climber brings up to 70% of its uplink. With a base rung that falls less readily, that took the narrow downlinks
to 2,326 kbit/s, and the audience with the finals' uplinks from 2,575 to 2,708.

**Pacing climbers** at two in 5 s, plus half the rung, took 40 s to move 30 viewers. The next try was 16, or the rung's size, and it is now 32. On 100 browsers 16 gave 1.9, 2.0 and 0.9% bad minutes,
against 0.9, 4.3 and 0.9% with no limit, which is no proof at that size. It is kept for large audiences.

## Carriers of lanes

300 viewers on uplinks of 1,000 to 8,000, with the finals' churn, on seed 1. Carriers are called until the top rung has so many times its need.

| Aim | Mean kbit/s | Decode p99, ms | Bad minutes |
| --- | --- | --- | --- |
| No carriers | 2,708 | 382 | 3.9% |
| 1.6 | 2,740 | 350 | 0.5% |
| 1.9 | 2,774 | 359 | 0.6% |

A carrier takes only sealed rows, and its supplier makes lost ones anew. Those two rules were not measured apart.

## The downlink

A single full window of 100 or 200 ms used to count as a measurement. Behind an SCTP window each keyframe made one, so a phone on 4 Mbit/s read 400 to 900 kbit/s
every two seconds, and gave up the picture for the lowest rung. In the traces, true readings agreed within a tenth, and false ones rarely agreed twice and never three times.
Three windows raised the slowest step down from 2,360 to 3,300 ms on one seed. So a window in which the queue grows fast counts twice, which gave 2,420.

Narrow downlinks, each row on top of the last:

| Change | Broken runs | Mean kbit/s |
| --- | --- | --- |
| Climbers bring upload | 2 of 30 | 2,326 |
| Three windows; a short buffer needs 1.5 times the rate | 3 of 30 | 2,234 |
| A probe adds a lane in 550 ms and stops at 10% loss; a step down is not withdrawn | 2 of 40 | 2,222 |
| The same without the short buffer's margin | 3 of 40 | 2,376 |
| With it, and a joiner that has pieces does not start over when the base rung rises | 0 of 60 | 2,196 |

Only the last row is clearly better. The seeds overlap, so fresh ones are below.

## Liars

13% of 60 viewers reported 100 Mbit/s and gave nothing, among honest uplinks of 2,000 to 3,500. The promises held, but the liars set the prices: `inversion_share` was 6, 23 and 20%
on three seeds. A tracker now believes a claim up to the upper quartile of all claims, plus three times what its ledger shows the viewer to give. That gave 0% on all three.
More than a quarter of liars move the quartile, and then only the yield corrects the level. A liar can still pin itself to the top rung, where the auction ranks it by the ledger.

## Rough meshes

Once climbs succeeded, the top rung broke promise 3 where frames are uneven or viewers are browsers: for 0 and 5 of 120 homes on Wi-Fi, and for 2 and 6 of 100 browsers.
Such a viewer now climbs above the base rung only with 1.6 times that rung in upload. The three broken runs then had 0, 4 and 0.

That rule had a fault, which only a fresh seed showed. Upload stayed idle, so the yield rose 13 times in a row, the top became the base rung, and 11 joiners broke promise 3.
The yield now rises above its usual value only while viewers take what they may have. That seed then held.

A rung also fills from the strongest uplink down. Behind one edge with 200 viewers, 45% of them without upload, that took `inversion_share` from 23 to 3%.
There an idle browser pads up to twice the top rung to find its uplink, which gave 1,975 kbit/s against 1,836, on one seed.

## Where it stands

Fresh seeds, before the last rule on the yield unless marked.

| Audience | Broke promise 3 | Mean kbit/s | Decode p99, ms | Bad minutes | Switches with a glitch |
| --- | --- | --- | --- | --- | --- |
| 300 on uplinks of 1,000 to 8,000 | 0 | 2,832 | 381 | 0% | 0% |
| 200 on uplinks of 1,000 to 4,500 | 0 | 1,665 | 419 | 0% | 0% |
| 120 homes on Wi-Fi | 11, 0 | 2,576, 2,598 | 1,230, 1,045 | 7.1, 4.2% | 18.8, 2.2% |
| The first of those, with the last rule | 0 | 2,500 | 716 | 1.6% | 0% |
| 100, nine tenths in browsers | 1, 0 | 2,229, 2,459 | 855, 734 | 3.5, 1.6% | 0.8, 1.0% |
| Narrow downlinks | 1 of 60 runs | 2,198 | | 59% | 7.9% |

Two earlier sets of 60 fresh seeds of the narrow downlinks had one broken run and none. Most of their bad minutes are waits for a keyframe, which comes every 8.3 s.

## A viewer that is already behind

Real Chromium, whose downlink fell from 20,000 to 700 kbit/s, lost 2.5 s of pictures in 3 of 7 runs on a busy machine. Our reading is that it waited too long for two
readings that agree, so that its last switch point had played. A viewer that is already behind now believes the first reading. Then 5 of 26 runs lost pictures, so a cause remains. We guessed that a high reading sends the viewer to a middle rung first,
and demanded twice a rung's rate for a jump. One of 14 runs still failed, so that rule was not kept. Only in that run did the page open the HTTP stream, from 2 to 4 s after the downlink fell.
The stream is only a symptom: when the page waited 1.2 s of silence instead of 0.5, 2 of 16 runs failed, and the stream opened later.
`Switcher::jump` closes every link, so the silence is probably a handshake that is lost on the full line. Simply adopting the edge's link before leaving the old rung failed 16 of 16 runs
on a busier machine, though the simulated stories passed. Neither change was kept.
The table above was not measured again.
