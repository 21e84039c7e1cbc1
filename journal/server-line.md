# A server's line

**The problem.** Forty real browsers played 74% on time. The origin's shaper showed a full buffer and 9% drops, and with a line three times as wide most of that
was gone. The origin paced at all of `--upload-kbps`, and its line also carried its tracker, STUN, DTLS, signals and SCTP's acknowledgements.
An organizer's wrong figure does the same.

**Counting.** Whatever wraps a node tells it of the bytes that it adds (`Node::note_overhead`). A fixed share for them would be too much in a calm
event, and too little in a crowd. The pacer owes at most 200 ms for them, or a flood of STUN would stop the stream for long after it had ended.

**Backing off.**

| Option | |
| --- | --- |
| The viewers' `QueueGauge` | Not tried. It hears whoever speaks most often, so a few strangers could throttle the origin. |
| A majority of receivers, by queue alone | Fine at 1.5 times the line. At 10 times all 40 viewers broke promise 3: links that open behind a full buffer take it for their base delay. |
| **And by heavy loss** | Chosen. Taking the votes at their word took nine cuts and 7 s, since a full buffer drops unevenly. So such a cut takes at least 40%. |

Simulated: 40 native viewers who join in the first 2 s, `origin.told`, `--delay-ms 1800`, seeds 1 to 3. Told the truth, seed 1 decodes at 153 / 301 ms.

| Told | Violations | Decoded, p50 / p99 ms | Below its line after |
| --- | --- | --- | --- |
| 1.5 times | 0, 0, 0 | 162-166 / 515-654 | 2.3 to 3.2 s |
| 3 times | 0, 0, 0 | 200-204 / 1,043-1,192 | 2.9 to 3.4 s |
| 10 times | 0, 0, **3** | 196-316 / 1,086-1,339 | 2.0 to 5.3 s |

Told the truth, `finals.toml` gave the same figures as before, to the digit, on 8 seeds.

**Left.** At 10 times, the mesh that forms during the overload stays slower, and `WrongUplink` misses its 250 ms (287). A line that drops without queueing is noticed only at 25% loss, and no line is with fewer than three receivers. HTTP on the same line is not counted.
