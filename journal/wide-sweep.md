# A wider sweep

**Problem.** The sweep drew native viewers whose uplinks began at 0.4 to 3 streams. It never met the [collapse at 1080p60](places.md), where a few give most and many give nothing.

**Change.** It now draws up to four classes, of which one may be 70% of the audience. A class may be native, browsers or phones, with uplinks from 300 kbit/s to 100 Mbit/s.
The check that a draw is possible counts nothing for a phone, and 85% of a browser's line. It does not draw slow hosts, edges or ladders yet;
`SlowLoop` models a slow host, but no scenario key reaches it.

**Result** (simulated). `mixcast-lab sweep --seed 777001 --count 120 --max-viewers 120` at e1a192b3: **8 of 120 broke promise 3**, and none another promise.
All eight also break before the changes to the auction. None had a lane without roots, or a viewer left with part of a stream.

They are sorted here by their reports alone. None was traced, and none is mended.

| Likely cause | Seeds | Evidence |
| --- | --- | --- |
| At 6 to 8 Mbit/s, SCTP's acknowledgements alone nearly fill an uplink of 300 kbit/s. The check of a draw does not count them | 777002, 777035, 777092 | Only that class suffers. Uplink queues reach 390 to 950 ms, also for phones, which push nothing |
| A new browser believes in 2,000 kbit/s, which at 0.5 to 1 Mbit/s is many lanes, and grants them on a much slower line | 777014, 777040, 777021 | Queues of 190 to 460 ms; `overbooked_uplink` in two. In the last, most upload is also behind one address |
| Captives that can reach only the origin | 777024 | Only the class behind symmetric NATs suffers |
| Unknown | 777045 | One viewer missed 0.9 s |

For the second cause, a browser could begin at the lesser of 2,000 kbit/s and 0.8 streams.
