# A rush at an edge

## The problem

When a region returns from a cut, its viewers call the edges that are left in one second. A real edge on one core, loaded by light HTTPS clients through a veth, showed four faults:

- **It hung up on most callers.** `Worker::adopt` closed whatever exceeded a rate of handshakes, which halved every 100 ms down to 25 a second. A caller that is hung up on gets no 503, and so no list of other edges.
- **The client chose a handshake's cost:** 2.5 ms with P-384, against 0.25 with X25519.
- **An idle web server admitted without limit**, since its CPU counted only from 17.5% on. An empty shard did the opposite: it put the joiners' handshakes down to the few streams that it had, and saw no room.
- **Shard and web server each admitted up to 70% of the same core.**

## What was built

- `Lobby` queues up to 2,000 callers a thread, in turns by site. Handshakes get the time that streams and the shard leave below 90% of the core, but 8 to 60% of it. Eight are begun at a time, so a stream's write waits for no more.
- `CpuBudget` serves both threads. While many join, the measured time gives only two bounds for a stream's cost: divided by the streams alone, and by all the work, with joiners and backlogs. The last known cost holds within those.
- Each thread's budget is less what the other adds on a shared core. Both measure their waits for the core, which are mostly for each other, so only the rest is added.

| Option | Why not |
| --- | --- |
| A first-come queue that caps only the wait | Prototyped. One site can fill it, and with 2,000 callers the refusals filled the core. |
| A higher fixed rate of handshakes | No rate suits both RSA and ECDSA certificates, or both an idle core and a full one. |
| A stream's cost from the bytes sent | Backlogs go out in long writes, which are cheap, so a rush would admit too many, and nobody leaves afterwards. |
| A stream's cost from the open streams | The backlogs' time makes each look dear, and those who fit are refused. |

## Measured

2.5 Mbit/s, one core of a Xeon VM at load 50 to 90, one run each, before [the faster writes](edge-speed.md). Callers ask for 2 s of the past, and retry as the page does.

| | Hung up on | Told 503 | First video, p99 | The watchers' age, p99 |
| --- | --- | --- | --- | --- |
| 300 return to 150 who watch: 2f768ab7 | 47 | 0 | 0.97 s | 127 ms |
| Now | 0 | 0 | 0.10 s | 130 ms |
| 2,500 return to 200, five times the limit: 2f768ab7 | 10,822 | 925 | | 780 ms |
| Now | 762 | 2,984 | | 186 ms |

The 762 gave up after 4 s in the lobby, or found it full.

With the faster writes, one run each:

| To 200 who watch | Served | Hung up on | Told 503 | First video, p90 | The watchers' age, p99 |
| --- | --- | --- | --- | --- | --- |
| 1,000 return: 2f768ab7 | 345 | 3,143 | 453 | | 240 ms |
| Now | 1,000 | 0 | 0 | 0.53 s | 221 ms |
| 7,000 return, five times the new limit | 1,000 | 24,231 | 4,152 | | 224 ms |

The watchers lose nothing. But a full core makes only about 500 handshakes a second, so at five times its limit most tries still find the lobby full.

## Five times the limit, again

A profile of that run showed a circle. Accepting and resetting 15,000 connections counted as other work, so the handshakes' share fell to its least, and more callers came back.

- **The lobby holds 12,000**, apart from the places of open connections. A waiting caller has no TLS buffers, so it costs a few kB, where a place can cost a hundred.
- **Whoever has waited for 2 s goes behind the others.** In a first-come queue that is longer than the callers' patience, every handshake is begun for one who is about to leave. That is by reasoning: the rig has no round trip, so it cannot show the gain.

9,000 call in one second at a core with 200 who watch, and leave after a 503. They try again after 4 s without an answer. Idle EPYC cores, old and new in turn, three times:

| | Hung up on | Admitted | Answered after, p50 / last | The watchers served; their age, p99 |
| --- | --- | --- | --- | --- |
| b2691eab | 28,019 to 29,166 | 559 to 749 | 5.6 to 6.3 s / some not in 15 s | 200; up to 476 ms |
| Now | **0** | 988 to 1,189 | 5.4 to 6.0 s / 10.5 to 11.0 s | 200; 236 ms in the one run noted |

**What stands in the way** is the handshake itself. A 503 needs one, and a full core has time for about 850 a second, so 7,300 to 8,300 tries still ran into their own 4 s. A page whose link names several edges has asked the next after 0.3 s.
