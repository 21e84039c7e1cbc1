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
