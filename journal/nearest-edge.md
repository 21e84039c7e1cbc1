# A page joins the nearest edge

**Problem.** A page took any of its link's edges, and joined that edge's shard. So every shard mixed the regions, and SCTP's window carries the less the longer the round trip.

| Option | Verdict |
| --- | --- |
| Connect to all, and take the first handshake | A browser does not tell when a `preconnect` is done |
| Request the stream at all, and keep the first | Each loser admits the page, and sends a backlog |
| Start anywhere, and move the viewer | The page learns of shards only through a stream |
| **Send `HEAD` to each while the page loads, and take the first answer** | Chosen. The stream reuses that connection. It costs each edge a TLS handshake, so at most eight are raced |

The script waits up to 600 ms for an answer, which is at most one round trip more than it would have waited for the connection. A full edge refuses, and the next nearest is asked.

Each answer gets a random handicap, or the slightly nearer of two edges in one region would take everybody. Shards still differ in size as regions do, so the edges of a small region must have room for a large one's viewers:
with two edges of 44 Mbit/s for three regions, the death of the fuller one in a crowd made 22% of the minutes bad, against 6% when pages chose at random (simulated, three seeds, without the handicap).

Simulated: 200 of the arena's viewers in its three regions, four edges, 70 s, no faults, one seed.

| | Mean kbit/s | Servers' share | Bad minutes | Click to picture, p50 / p99 |
| --- | --- | --- | --- | --- |
| Any edge | 1,706 | 59.4% | 3.5% | 0.77 / 1.64 s |
| The nearest | 2,018 | 53.4% | 2.1% | 0.53 / 1.25 s |
