# Browsers that relay: SCTP's window, and the uplink

**The problem.** Between two browsers, SCTP's congestion window lies under our pacer, and a page cannot turn it off. On loopback nothing shows.
With 12 real Chromiums at 80 ms and 0.5% loss, the mesh of that morning (f0bbd61) played 25% on time.

All runs are `VIEWERS=N RUN_S=S tests/product/run build bench/browsers.mjs`, with S of 30 or 40, on a 32-core AMD EPYC VM that other work had loaded to between 40
and 150. Each row is one run, and the tails are rough. The rows before the last three are of work in progress.

| Viewers | The uplink's rate | On time | Decoded, p50 / p99 ms | Overhead |
| --- | --- | --- | --- | --- |
| 14 | Probes, as on UDP | 76% | 3,066 / 6,000 | 184% |
| 14 | Probes, capped at 0.8 of the true line | 100% | 257 / 1,745 | 49% |
| 14 | Probes, less the bytes that SCTP still holds | 59% | 3,702 / 6,000 | 260% |
| 14 | `RateRamp`, first form | 94% | 279 / 6,000 | 70% |
| 16 | `RateRamp` | 100% | 173 / 1,115 | 49% |
| 16 | the same, at 2958d1a | 100% | 159 / 1,061 | 50% |
| 16 | the same, at a load of 150 | 100% | 272 / 1,440 | 61% |

In all of them each lane takes a link of its own, and repair is offered only a window's worth. Those two rules were not switched off separately.

**Why probes fail.** The cap cured it, so the estimate was at fault. It reached 87 Mbit/s on a line of 7. Our reading is that the windows swallow a probe's load, so that it finds
no queue at any pace. Subtracting `bufferedAmount` was a wrong guess. `RateRamp` sends no probes, and grows only on bytes that have left SCTP.

**The last two runs** kept promises 2, 3 and 4; the benchmark does not check bytes, which `tests/product/watch_page_test.mjs` does. They missed the other goals:

| | Goal | Measured |
| --- | --- | --- |
| Source to playback, median | 1,000 ms | 1,164 and 1,703 ms |
| Link to first picture, median; most join in one crowd | 2,000 ms | 6,255 and 7,643 ms |
| Browsers' share of the bytes sent | 88%, with 40 | 84%, with 16 |
| A relaying browser's CPU and memory, all its processes | 25% of a core | 36 to 39%, 238 MB |

A joiner in a settled audience met the origin after 1.7 s and other browsers after 2.6 s. Connections that have gathered their addresses beforehand would save two round trips.

Forty failed then, because the origin overfilled [its own line](server-line.md).

## The second `RateRamp`

At 2% loss or 160 ms a crowd played 2 to 3 s behind. We blamed SCTP's window, and tried five ways to do less when lanes run late. Then a
[simulated](simulated-browsers.md) browser was told its true uplink, and that gained more than all five. The first `RateRamp` grew while 62% of the rate was used,
so half of the viewers believed in over 1.1 times their line, and their keyframes queued in the modem. The second takes a bound on the line from every echo.

Simulated: `scenarios/browsers-bench.toml` and three variants, means over seeds 1 to 4 (\* 1 and 2). The median's play delay in ms, and violations in all.

| | Usual | 2% loss | 160 ms | A quarter phones |
| --- | --- | --- | --- | --- |
| The first `RateRamp` | 700 | 1,262 | 1,676 | 1,178; 10 |
| and pushes wait while a window is shut | 694 | 1,108; 1 | 1,530 | 1,227; 11 |
| or 1.5 round trips more before suspicion | 702 | 1,225 | 1,617 | 1,171; 9 |
| or a round trip more before repair | 779 | 1,314 | 1,886 | 1,374; 10 |
| or at most two lanes a link | 678 | 1,363; 1 | 1,670 | 1,174; 9 |
| or no readings from a stalled link | 704 | 1,417 | 1,715 | 1,236; 11 |
| or quicker growth | 997 | 2,495; 21 | 2,302; 6 | not run |
| Told the true uplink\* | 638 | 937 | 1,362 | 1,054; 1 |
| The second `RateRamp` | 624 | 1,013 | 1,468 | 856 |
| and pushes wait, and suspicion too | 634 | 885; 1 | 1,322 | 908; 6 |
| and a third as many searches (chosen) | 627 | 907 | 1,333 | 838 |

The violations with phones are all but one of seed 2, where supply is barely the need, and any change tips it. Offering a joiner more than a window of backlog gained nothing.

**Small rows** let a coded packet fit one SCTP packet. For all audiences they would leave `finals.toml`'s delays as they are (8 paired seeds: `decode_p99_ms` -0.2 ± 0.7%),
but raise its overhead from 12.4 to 14.2%. So the origin uses them only while its census shows browsers.

## Real Chromium

`tests/product/run build bench/browsers.mjs`, on a 32-core AMD EPYC VM that ran nothing else. One run a row. Every run kept promises 1 to 4, with the bytes checked, and
everybody played. † The benchmark said that the machine was the limit: its host took 7 to 10% of the CPU.

| | Decoded, p50 / p99 ms | Played, p50 ms | First picture, p50 ms | Browsers' share | A relaying tab's CPU |
| --- | --- | --- | --- | --- | --- |
| 40 viewers, 120 s † | 222 / 670 | 851 | 4,895 | 93% | 51% |
| again | 174 / 477 | 667 | 4,161 | 93% | 46% |
| again | 177 / 482 | 681 | 3,793 | 93% | 46% |
| 24 viewers, 45 s, `LOSS=0.02` | 215 / 825 | 898 | 5,069 | 89% | 60% |
| `ROUND_TRIP_MS=160` | 424 / 1,144 | 1,475 | 7,405 | 88% | 57% |
| `PHONES=0.25` † | 189 / 788 | 903 | 5,083 | 88% | 56% |
| `TOLD_KBPS=20000`, 40 s | 152 / 741 | 1,020 | 3,513 | 89% | 54% |

In the runs of 24, rows were always small. The median viewer believed in 0.89 to 0.93 times its line. On 8 cores, which were the limit, 24 viewers at 160 ms broke promise 3 nine times.

**Missed:** a first picture within 3 s, and 30% of a core, though that figure includes the benchmark's own logging and hashing. A joiner of the forty meets its first neighbor after 1.5 s,
and then waits 2 s for its calls to open and for a keyframe. With a quarter of phones, 24 simulated viewers still broke promise 3 on two seeds of four.
