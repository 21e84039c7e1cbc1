# How fast is my uplink?

**Problem.** A viewer books standing orders against its uplink within a second of joining. Too high a guess queues everyone below
it; too low a guess wastes the upload that the event lives on. And it is somebody's home line, with other programs on it.

The first estimator timed trains of 30 ms to one neighbor, and cut on single delays above 25 ms. On steady links it was right to 4%.
With 20 ms of jitter at both ends it believed 0.30 of the truth, and 1.4% of segments played on time. Told their true uplinks, the same
viewers played 100%. So the estimator was the fault, and being told is the yardstick.

## Four designs

A path that keeps its order turns jitter into bunching: behind two exponential delays of 20 ms, the last packet of a dense train is
about 70 ms later than the first, whatever the line. No statistic of one train removes that. But the queue in our modem is common to
all paths, and their noise is not.

**Simulated**, 300 viewers, seeds 11 to 13, at 78207fe (the losers were patches on it): `mixcast-lab sim scenarios/X.toml --viewers 300
--delay-ms D`. *Right* is the share of busy seconds in which estimate ÷ truth was 0.8 to 1.1. Then `decode_p99_ms`.

| | finals, 1,800 ms | homes, 3,000 ms | jitter, 3,000 ms |
| --- | --- | --- | --- |
| Told the truth × 0.97 | 338 to 346 | 841 to 924 | 755 to 800 |
| Short trains (before; 400 or 300 viewers, seeds 1 and 2) | 100% right | 80% right | 5% right, 1.4% on time |
| Longer trains to one neighbor in turn, sized by the jitter | 100%; 336 to 357 | 93 to 95%; 861 to 953 | 55 to 58%; 94 to 96% on time (two seeds) |
| No probes: grow while there is no queue, cut to the delivery rate, as GCC does | 30%; 517 to 525 | 45%; 1,010 to 1,088 | 31 to 35%; 1,209 to 1,428 |
| **A load between two volleys of pings to twelve neighbors** | 100%; 342 to 350 | 100%; 837 to 910 | 99%; 886 to 913 |

Growing until a queue shows overshoots by design: lanes book only 78%, so the queue comes at 1.3 times the line, and keyframes then wait in
the modem (60 ms at p95, against 8). We did not tune that rival. Per-packet acknowledgements, as in RFC 8888, were weighed and not built:
they need a record of every datagram sent, and the pings give the same two points of the queue's curve.

Probing costs 0.4 to 0.5 points of `overhead` on finals and homes, and 2 on jitter. Pacing 6% above the estimate took 5 to 15 ms off the
median, did nothing for the 99th percentile, and raised the modem's queue from 9 to 24 ms on homes. We left it.

Queues are a small part of the slowest 1% on finals (26 ms, beside 171 of flight and 160 of repair and backlog), so pacing has little to give.
Means of six seeds, simulated, finals with 400 viewers: sending 5 or 6 ms ahead of the line in place of 9 took 5 ms off `decode_p99_ms`. We took that.
A status to receivers every 450 ms in place of 250 took 0.3 points off `overhead`, and to suppliers too, 0.5. We left both: their echoes find a
queue, and with three neighbors the first made readings half as frequent.

## Real processes

150 processes on one 8-core VM against the simulator, seed 1, 3,000 ms, at 78207fe:

| Processes / simulated | Estimate ÷ truth, p5 and p95 | `decode_p50_ms` | `decode_p99_ms` | `start_p50_ms` |
| --- | --- | --- | --- | --- |
| finals | 0.96, 0.98 / 0.96, 0.98 | 184 / 174 | 350 / 333 | 815 / 767 |
| homes | 0.93, 1.00 / 0.93, 1.00 | 295 / 286 | 896 / 880 | 1,420 / 1,409 |
| jitter | 0.90, 1.02 / 0.88, 1.02 | 433 / 431 | 840 / 780 | 2,230 / 2,007 |

Simulated `overhead` was 2.5 to 3.6 points higher. That was the lab: processes play out their last 3 s, and the simulation stopped before.

## One line alone

`build/tests/mesh_tests --gtest_filter='Estimate.*'` prints these: simulated, 20 seeds, median (worst).

| | Now | Short trains |
| --- | --- | --- |
| 8 Mbit/s is found after | 0.23 s (0.26) | 0.17 s (0.17) |
| cut to a tenth | 1.3 s (2.5) | 2.6 s (4.9) |
| cut to a quarter, and restored | 3.1 s (3.2) | 2.5 s (6.9) |
| cut to a quarter, while one neighbor hides every queue | 0.7 s (1.6) | |
| 1 Mbit/s, while one neighbor reports every datagram as instant | 0.26 s (0.6) | 0.4 s (2.8) |
| neighbors read every 5 ms, without the kernel's stamps | 0.24 s (0.28) | |
| hiccups of up to 1 s; 20% reordering with bursts of loss | stays within 0.75 to 1.15 | |
| nobody to serve on 500 Mbit/s, statuses included | 108 kB in 5 s, then 15 kbit/s | |

## Beside real TCP

`tests/system/sharing_test.cpp`: a 4 Mbit/s `tbf`, and two neighbors who want all of it. A queue that outlasts our pause is another
program's, and we keep a third of the line. A buffer of 20 ms shows no long queue, only a short one together with loss; there we keep a fifth,
since with a quarter BBR once got less than half. BBR in that buffer is the hard case: it backs off so far that we lose only 2 to 7%.

| BBR's share behind 20 ms, 12 runs at a time on a busy machine | Under half |
| --- | --- |
| Cut to the delivery rate first, and yield if the queue stays | 3 of 6: after our pause BBR had left no queue |
| Yield at once; 4% loss makes a short queue count | 6 of 36: the shaper's burst made probes read 13% high, and we overflowed the buffer ourselves |
| A lead-in before the first volley | 1 of 36 |
| **1% is enough once a probe has overflowed the buffer** | 0 of 36; the least was 0.53 |

## What we got wrong on the way

- **Smaller probes for a short buffer.** Two datagrams measure nothing. The load now stays, and is sent more gently.
- **Scaling loss by who answered.** A full buffer drops the second ping to the very neighbor that lost the load: 1,431 kbit/s were read on a line of 850.
- **Never counting the worst neighbor's loss.** With a single receiver, nobody else loses anything: TCP got under half in 11 runs of 24.
- **Short-buffer rules on slow lines.** At 700 kbit/s, 50 ms are three datagrams, which our own bursts fill. With that and the last mistake,
  `hard/seed-488.toml` failed in 19 of 24 shuffles, against none before; without them, in 1 of 18.

## What it does not do

- It does not yield to loss alone, which looks the same on Wi-Fi. A distant TCP in a short buffer may go unnoticed.
- With fewer than three neighbors, one can hide a queue, or raise the estimate by half with each probe.
- A route that gets 25 ms longer toward nearly everyone passes for another program's queue, for up to a minute.
- Behind per-flow queues (fq_codel, CAKE) idle paths see no queue, so only probes notice a throttle, up to a minute later. That case is
  only modelled: our kernel has neither. Before the load's carriers were given a say, the model's line was not found at all on most seeds.
