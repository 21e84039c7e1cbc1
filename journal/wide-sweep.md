# A wider sweep

**Problem.** The sweep drew native viewers whose uplinks began at 0.4 to 3 streams. It never met the [collapse at 1080p60](places.md), where a few give most and many give nothing.

**Change.** It now draws up to four classes, of which one may be 70% of the audience. A class may be native, browsers or phones, with uplinks from 300 kbit/s to 100 Mbit/s.
The check that a draw is possible counts nothing for a phone, and 85% of a browser's line. It does not draw slow hosts, edges or ladders yet;
`SlowLoop` models a slow host, but no scenario key reaches it.

**Result** (simulated). `mixcast-lab sweep --seed 777001 --count 120 --max-viewers 120` at e1a192b3: **8 of 120 broke promise 3**, and none another promise.
All eight also break before the changes to the auction. None had a lane without roots, or a viewer left with part of a stream.

## The causes

Seeds 777001 to 777240 at 34a37e05: **12 of 240 broke promise 3**. Eleven were run again with one hardship removed at a time. Each cell counts violations in one run.

| Seed | As drawn | Little loss | No hiccups | Uplinks of 2,200 or more | Native clients | Simple NATs | Cause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 777002 | 12 | 14 | 13 | 0 | 0 | 12 | 1 |
| 777035 | 1 | 1 | 1 | 0 | 0 | 1 | 1 |
| 777092 | 3 | 1 | 2 | 0 | 0 | 3 | 1 |
| 777176 | 1 | 1 | 1 | 0 | 0 | 1 | 1 |
| 777014 | 10 | 5 | 0 | 0 | 0 | 10 | 2 |
| 777021 | 35 | 39 | 43 | 0 | 0 | 9 | 2 and 3 |
| 777132 | 8 | 7 | 8 | 6 | 0 | 10 | 3 |
| 777149 | 4 | 1 | 3 | 4 | 0 | 1 | 3, perhaps |
| 777024 | 2 | 2 | 1 | 2 | 1 | 2 | unknown |
| 777040 | 4 | 5 | 0 | 1 | 1 | 4 | hiccups, and 2 |
| 777045 | 1 | 0 | 0 | 0 | 0 | 1 | unknown |

1. At 4 to 8 Mbit/s, SCTP's acknowledgments nearly fill an uplink of 300 to 700 kbit/s. At 6 Mbit/s they took 265 to 295 kbit/s, control traffic 100, and handshakes 100 to 140. Only a lower rung can help.
2. A browser granted lanes that its line could not carry. [That is mended](browser-lines.md).
3. A browser cannot reach a native viewer behind a NAT, and in these events those viewers have much of the upload. The sweep's check of a draw counts them all the same.

The first guess from the reports alone put 777024 down to symmetric NATs. It breaks without them too.

## Later

`mixcast-lab sweep --seed 310001 --count 200 --max-viewers 40` just before 379d28ae: **still 9 of 200 broke promise 3** (simulated). The changes for shards do not act without an edge, and none of these was mended.
All nine have browsers, one quality of 4 to 8 Mbit/s, and 5 to 32 viewers. The causes are read from the draws and the first victims, and were not traced.

| Seeds | Likely cause |
| --- | --- |
| 310076, 310126, 310195 | The victims have uplinks of 300 to 500 kbit/s, and never start. For browsers that is cause 1 |
| 310071, 310152, 310182 | Cause 3: much of the upload is behind NATs that the browsers cannot pass |
| 310043, 310095, 310109 | A few browsers must carry 4 to 8 Mbit/s over a few windows. The last two miss under 2 s |
