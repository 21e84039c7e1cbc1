# How an edge spends its uplink

All figures are simulated, one run each, on seed 1. The *bench* is the arena's audience, ladder and faults with 300 viewers, one edge of 180 Mbit/s that does not die, and an origin of 30 Mbit/s.
Rules were chosen on that seed, and the ladder's switching was rewritten between the tables, so compare only within a table.

## Problem

The arena's edges have 600 kbit/s for each viewer, and 19% of viewers can reach hardly anyone else. An edge lent lanes of any rung up to 92% of its uplink. Its HTTP streams got what was left, which was nothing,
and its shard then admitted no joiner, not even one that would have brought upload.

## A budget

| Step | Length | Told to retry | Bad minutes |
| --- | --- | --- | --- |
| Before | 100 s | 55% | 42% |
| A lent rung for dependents, and admission by the lowest rung | 100 s | 52% | 58% |
| The edge believes that a viewer is captive; streams may always take 35%; the page feeds its viewer | 65 s | 0 | 31% |

- **The first step did nothing,** since the edge counted 11 dependents of 49. A supplier believes a claim to be captive only if the tracker sees another port, and an edge and its tracker see the same one.
- **Charging the streams' bytes to the pacer as overhead collapsed the edge** (99% bad minutes). The wait looked like a slow CPU, so the limit fell to 3 Mbit/s within 15 s, which put more viewers on the stream.
  `Uplink::yield` marks that wait as a pause. Its own gain was not measured.

## Climbs

With that, a crowd still stalled all at once. The base rung rose during the ramp, and nearly all viewers probed it together: the share that may climb is divided by those who have reported that they would,
and a browser reports every 6 s. The audience received twice what it played, and the edge had nothing left for faults.

| 65 s | Bad minutes | Broke promise 3 | Played behind, p50 |
| --- | --- | --- | --- |
| No climbs at all, everybody in 480p | 4.8% | 1 | 1.2 s |
| The same, and pages at 2 to 2.85 s that ignore their bandwidth while code loads. The rows below have that too | 3.0% | 3 | 2.0 s |
| The same, and the stream opens when the buffer runs low | 1.2% | 2 | 2.0 s |
| Free climbs | 76% | 29 | 2.8 s |
| No climbs while the audience grows or loans are large, and then 15% at a time | 3.7% | 4 | 2.0 s |

`ClimbGate` is the last row, with a quarter at a time. **It buys smoothness with bitrate:** the audience spends its first minute in 480p.

| 100 s, with the raid | Bad minutes | Broke promise 3 | Mean kbit/s | Played behind, p50 |
| --- | --- | --- | --- | --- |
| The gate (120 s) | 7.0% | 15 | 2,150 | 1.8 s |
| The lent rung rises only if all captives could follow; new loans stop at 72%; a page keeps its stream until a picture is back | 3.4% | 0 | 1,868 | 1.5 s |
| The same, and all pages at 2 to 2.85 s that ignore their bandwidth while code loads | 1.2% | 0 | 1,980 | 2.0 s |
| The same, a start at an age of 1 s or more, and the stream opens when the buffer runs low | 2.1% | 2 | 2,008 | 2.0 s |

The low-buffer rule gained in one table and lost in the other, so it was not kept. The delay of 2 s was kept only for pages that share nothing, and the limit of 2.85 s not at all.

Racing three edges for the first request, with 450 viewers, three edges and a death, cut the median start from 0.94 to 0.63 s, and raised bad minutes from 3.4 to 5.8%. One run does not decide that; it is not built.

## Not solved

- Servers still send 37% on the bench. With the audience of `browsers.toml` (300 viewers, 70 s) the budget took it only from 28 to 26%, though desktop viewers' lanes at the edge fell from 0.4 each to under 0.05.
  Streams are 10 points of that. All its phones were on open viewers even before, so the earlier guess that they stay at the edge was wrong. The rest is probably joiners' loans and repairs, and was not traced.
- Open viewers are not asked to carry the lent rung, so they leave their captives when they climb.

## The arena on fresh seeds

`mixcast-lab sim arena.toml --viewers N --seed S`, with four edges, on a machine that was busy with other work. None of these runs kept every promise.

| Viewers, seed | Broke promise 3 | Bad minutes; worst class | Start p50 / p95 / p99 | Told to retry | Played behind, p50 | kbit/s, mean; geometric | Servers' bytes | Running time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 600, 7301 | 7 | 4.4%; 15% | 0.88 / 1.7 / 2.5 s | 0.1% | 1.8 s | 1,610; 1,302 | 44% | 22 min |
| 600, 7302 | 38 | 34.4%; 58% | 0.93 / 1.7 / 2.8 s | 0.0% | 2.0 s | 1,884; 1,457 | 41% | 22 min |
| 600, 7303 | 7 | 4.5%; 11% | 0.90 / 1.7 / 2.7 s | 0.3% | 1.8 s | 2,067; 1,609 | 36% | 22 min |
| 250, 7301 | 2 | 5.2%; 13% | 0.92 / 1.7 / 2.3 s | 0.0% | 2.0 s | 1,469; 1,224 | 62% | 8 min |
| 250, 7302 | 6 | 4.5%; 14% | 0.88 / 1.7 / 2.2 s | 0.0% | 1.8 s | 1,835; 1,416 | 53% | 9 min |
| 250, 7303 | 5 | 17.8%; 41% | 0.92 / 1.6 / 2.6 s | 0.0% | 1.9 s | 2,230; 1,789 | 45% | 11 min |

With 600 viewers on seed 7303, a page also played six segments at an age of 15.8 s. On 7302, 145 viewers stalled six seconds after the edge's death. Neither was traced.
