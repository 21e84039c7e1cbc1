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

**Forty real browsers have not been shown to work.** On a machine of their own, three runs played 21 to 25% on time, one of them with the cap. Even idle viewers saw a
standing queue, so we suspect the one thread that then delayed all packets. There is now one for each home, and an idle viewer no longer cuts its rate. Three more runs did not
end within 150 s, on a VM whose host withheld much of its CPU, and gave no figures.

## Simulated

`client = "browser"` has the window, the opening time and SCTP's extra bytes (`lab/sim/channels.h`). **It is not calibrated: it is too kind.** With the benchmark's network,
on three seeds, at 2958d1a with this model:

| Viewers | Promises | Decoded, p50 / p99 ms | Played, p50 ms | Overhead |
| --- | --- | --- | --- | --- |
| 16 | held | 127 to 128 / 401 to 448 | 559 to 620 | 34% |
| 40 | held | 177 to 210 / 499 to 639 | 718 to 828 | 35 to 37% |

With 30, keyframes every second and the usual access delays, the median played at 1,212 ms. `browsers.toml` with 1,000 viewers, seed 1, **broke promise 3** 39 times, first by joiners
that had not played after 15 s. Those who played were on time, at a median of 780 ms, and the servers sent 0.70% of the bytes. 20,000 were not tried.
