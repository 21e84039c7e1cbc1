# Why the arena collapsed at its own size

All figures are simulated.

**Problem.** With 600 viewers the arena had 4 to 34% bad minutes. With its own 4,000 it had 66%, and 2,727 viewers broke promise 3 (seed 8101).
Small runs hide this, since the origin's 1 Gbit/s can carry all of them.

A trace of each edge's load, once a second, showed the order of events.

| Time | One surviving edge of 600 Mbit/s |
| --- | --- |
| 74 s, before any trouble | It sends 430 to 460 Mbit/s. Loans to the mesh have grown to their limit |
| 82 s: an edge has died, and the crowd comes | 290 HTTP streams take 250 Mbit/s more. The line is full. Few viewers stall |
| 88 to 92 s | Roots wait in the same queue as borrowers. At an age of 900 ms no viewer offers its lanes any more |
| 94 s | The whole shard orders from the edge: 1,000 grants a second in place of 130. Its CPU is at 100% |

## Roots first

An edge now serves its places strictly by rank: relays, captive viewers, borrowers. The head start of the highest bidder was 12 ms, and is now longer than a push lives.
A send class for roots would have done the same with more code. In a story whose edge is full of captive viewers, the mesh's p90 decode age fell from 408 to 458 ms to 274 to 317 (three seeds), and the captives' rose by 5 to 35 ms.

A copy of the arena that lasts 90 s then had 8.6% bad minutes with 4,000 viewers, and 69 broke promise 3 (seed 1). That run also had [the page's buffer](page-buffer.md)
and the correction below. The three were not measured apart at that size, since one run takes 40 core-minutes.

**A fault of the simulator.** Its edge ran the feeder in the shard's loop, where a real edge gives it a thread and a socket. With the shard's CPU full, the feed came 400 ms late, and the feeder
cut its own rate to 3 Mbit/s. We first took that cut for the shard's. The feed was still under 100 ms old when the stalls began, so this deepened the collapse and did not start it.

## The opposite collapse

What was left came from the ten seconds in which the edges' lines dropped packets, so that TCP carried 100 to 300 kbit/s. These runs have 1,000 viewers in that copy, and seeds 1 and 2.

| Design | Broke promise 3, a run | Bad minutes | Crowd's start, p99 |
| --- | --- | --- | --- |
| As above. A page opens the stream when its viewer's buffer is under 0.5 s | 12 | 3.6% | 4.2 s |
| The shard leaves the streams 1.3 times their rate | 310 | 77% | 5.2 s |
| The same, and a page opens no stream for a low buffer | 5.5 | 3.6% | 3.6 s |
| **No such streams, and the three rules below** | 0.5 | 1.1% | 2.7 s |

We had expected the stream to be the cure for every gap. But streams may take what the shard leaves, and the shard gave way to them. A late mesh then opened streams, which took the line from its roots.
A stream also brings whole seconds where a repair brings the missing packets. So that rule is gone again; commit 49934968 has it.

- Roots and captive viewers do not give way to streams.
- A resumed stream was pinned to its rung, since only a named rung could go on between keyframes. With `was` it follows the edge's choice from the next switch point.
- An edge counts its streams 1.7 times, so they step down before its line is full.

The last row also has [the lossless step down](switching.md), and its event ends 8 s sooner. These parts were not measured apart. Its bitrate was 1,366 kbit/s against 1,448, and servers sent 46% against 44%.
Keeping lasting use to 45% of an edge's line, in place of 60%, gained nothing more, and cost 120 kbit/s.

A fresh seed, 11, gave 1.5% bad minutes. One viewer broke promise 3: its downlink narrowed in the second in which its edge died.
With 300 viewers and two seeds, the finals and the homes gave the same figures as before these changes.

## The arena itself

`mixcast-lab sim arena.toml --seed S`, with its 4,000 viewers and fresh seeds. Each cell has 3fb059f3, and then cc6b3416. The arena still fails promise 3, and no other.

| Seed | Broke promise 3 | Bad minutes, % | Worst class, % | Start p99, s | Crowd's p99, s | Played behind, p50, s | Mean kbit/s | Servers, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8701 | 140, 21 | 15.8, 1.9 | 33, 5.5 | 5.0, 2.3 | 7.4, 3.1 | 2.0, 1.8 | 1,869; 2,027 | 32, 28 |
| 8702 | 62, 17 | 6.3, 1.7 | 15, 5.5 | 2.6, 2.2 | 3.8, 2.6 | 1.8, 1.8 | 1,946; 2,020 | 30, 28 |
| 8703 | 133, 27 | 10.4, 3.5 | 27, 13 | 3.5, 2.2 | 4.8, 2.7 | 2.0, 1.8 | 1,875; 1,943 | 32, 32 |

None of these collapsed before as 8101 did, and 8101 was not run again. Seed 8703 has a burst of flaws from 110 to 120 s, when the dead edge returns. It was not traced.
