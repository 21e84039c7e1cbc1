# An encoder that stalls and catches up

**Problem.** Input was born when it was read, unless the reader itself had stalled. So the burst after an encoder's stall passed for live: it
played up to 11.8 s after it was due, and filled the origin's uplink, so that the live frames behind it were lost.

| Option | Why not, or why |
| --- | --- |
| Always date by timestamps | They may be missing, stand still or drift, and a source that has lost time for good would never play again. |
| Date a burst by timestamps, and give up after 400 ms without gain | A source that merely goes on after a silence loses those 400 ms, and its keyframe. |
| **The same, but hold the doubtful frames** | If the input gains on the clock they were old. If not, they were born when read, and still play. |

Timestamps count only if they have kept pace so far; otherwise the measured frame rate does (`StreamClock`). The origin archives all, and pushes
what is younger than two thirds of the delay, at most 1 s. The next segment that it pushes says so, or a viewer that chooses its own delay would
wait 5.5 s for the others.

**Measured** with the harness in `audit/`: 30 real viewers, a 10 Mbit/s origin, a delay of 1,800 ms, a stream without timestamps, one run each on a
loaded 32-core VM. Live segments that the worst viewer missed in the 6 s after the burst:

| Stall | 1 s | 2 s | 4 s | 10 s |
| --- | --- | --- | --- | --- |
| At 0e5c83c | 15 | 10 | 17 | 70 |
| With this | 0 | 0 | 0 | 0 |

**What it cannot do.** A source that falls behind gradually, or trickles at its own pace for over 400 ms before it catches up, is taken to be live.
Its later burst is then pushed as it comes. [A backlog on a narrow line](bugs/backlog-on-a-narrow-line.md) gets more patience.

## With upload to spare, up to 2.5 s is played

A stall of 2 s cost every viewer 30 frames, even where the origin had 80 times the upload. Simulated, one run each, with own delays and a source held back by hand:

| Frames missed by each viewer, and `play_p50_ms` | Push up to 1 s | Push up to 3 s | Offer 1 to 3 s for repair only |
| --- | --- | --- | --- |
| 20 viewers, an origin of 200 Mbit/s | 30, 1,017 | 0, 1,864 | 0, 2,330 |
| 100 viewers, a full origin | 30, 1,374 | 18, 4,289 | 30, 2,792 |

So the origin pushes the older frames only while two thirds of its places are free. **A full origin, which is the usual one, still loses them.**
