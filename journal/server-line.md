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
| **And by heavy loss** | Chosen. |

A full buffer drops unevenly, so most votes are too high. Simulated: 40 native viewers who join in the first 2 s, `origin.told = 10`, `--delay-ms 1800`, seeds 1 to 24.

| A majority has voted; cut to | Cuts | Runs that broke a promise | Decoded, p50 ms |
| --- | --- | --- | --- |
| its median, and by 40% at least after an overflow | 2 to 7 | 10 | 144 to 304 |
| 0.6 of its median, after loss | 2 to 4 | 1 | 147 to 236 |
| the lowest vote | 1 to 3 | 1 | 147 to 200 |
| **a low vote** (the first sextile), which one liar cannot set | 1 to 4 | 1 | 146 to 200 |

With the two rules below, 4 of 48 fresh seeds still broke a promise. Their first cut came late, as a crowd's new links counted against it. Now those abstain, down to five voters
(down to three, jitter drew more false cuts). On seeds 101 to 172, of which the last 24 were fresh, no run broke a promise, and the p50 was 138 to 235 ms. Told the truth it is 135 to 178 ms.

**False cuts** are worse than none. A second reader found two kinds, each in an origin that was told the truth:

- No cut mends loss beyond the line, so two lossy receivers of three took it to 300 kbit/s (a unit test). Now it keeps 95% of what its line was seen to carry.
- Jitter passed for a queue. Five viewers with `jitter_ms = 40` drew 7 to 11 cuts a run, and 3 of 8 runs broke a promise. Now a queue must exceed
  the most by which it lately fell: 2 cuts in 24 runs, and no promise broke.

**Left.** An audience of four that all have downlinks of 3 to 5 Mbit/s drew false cuts in
2 runs of 12, before anything was proven. A line that shrinks is followed only over minutes. A line that drops without queueing is noticed only at 25% loss, and no line is with fewer than three receivers. HTTP on the same line is not counted.
