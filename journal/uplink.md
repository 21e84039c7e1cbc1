# How fast is my uplink?

**Problem.** A viewer books standing orders against its uplink within a second of joining. Too high a guess queues everyone below
it; too low a guess wastes the upload that the event lives on. And it is somebody's home line, with other programs on it.

All figures are from a shared 32-core AMD EPYC VM, at the commit that added this file; the second table is from its last change.

## Probes, or delay alone

**Simulated**: `build/tests/mesh_tests --gtest_filter='Estimate.*'` prints these. One line with a 300 ms buffer, five neighbors 10 to
50 ms away, 3 ms of jitter, 20 seeds; median (worst). For comparison we turned probes off, started at 1 Mbit/s, and grew by a tenth
each 250 ms while nothing queued, for 30 s.

| 8 Mbit/s line | Time to find it | Highest estimate ÷ rate | The same, if only 30% is asked for | Queue p95 |
| --- | --- | --- | --- | --- |
| Delay alone | 4.8 s (4.9) | 1.36 (1.38) | 4.1 (4.1) | 62 ms (66) |
| **Trains of 30 ms up, delay down** | 0.17 s (0.17) | 1.00 (1.06) | 0.99 (1.06) | 0.5 ms (0.5) |

Delay alone learns only by causing the queue that we want to avoid, and nothing while the line is not full. With probes:

| | |
| --- | --- |
| 1 Mbit/s | found in 0.13 s; estimate 0.94 to 1.02 of the rate; queue p95 10 ms (14) |
| 8 Mbit/s cut to a quarter | 0.91 to 1.03 of the new rate 3 s later; then queue p95 4 ms (8) |
| and restored | found in 2.5 s (6.9) |
| cut to a tenth | found in 2.6 s (4.9) |
| one path 200 ms slower | no change |
| one neighbor reports every train as instant | found in 0.4 s (2.8) |

## What the first version got wrong

- **It believed one report.** A liar's reading overloaded the line so far that the next probes were dropped too: on no seed was the
  estimate right after 100 s. Now a reading at most doubles the estimate, the first counts for 5 Mbit/s at most, and neighbors take turns.
- **It came back slowly**: 21 s after a throttle, and on some seeds not in 40. Now it probes every 5 s while it is well below its best.
- **It timed a train by its ends**: up to 10% off. A least-squares line through all arrivals gives 6%.
- **It yielded everything.** Behind TCP's standing queue no cut helps, so it fell to 200 kbit/s and the event lost that supplier. A train
  crosses that queue at the line's own rate, which tells a shared line from a slow one.

Simulated `finals.toml` with 400 viewers, seeds 1 to 3, before and after these: `decode_p99_ms` 333, 358, 342 and 339, 347, 337;
`start_p99_ms` 3502, 3402, 3354 and 3853, 3762, 3371.

Then we shortened trains on slow lines, where four datagrams took 240 ms, and stopped judging the queue that a train makes, which had
caused needless cuts. With 20 viewers at 500 kbit/s, the slowest start fell from 4.2 s to 4.0 s, as a mean of 40 seeds.

## Beside real TCP

`tests/system/sharing_test.cpp`: a 4 Mbit/s `tbf`, and two neighbors who want all of it. TCP's share of the line, one run each:

| | CUBIC | BBR | The viewer |
| --- | --- | --- | --- |
| 200 ms buffer, first 10 s | 0.67 | 0.65 | 1.3 Mbit/s, no skip |
| 200 ms buffer, 100 s | 0.69 | 0.68 | no skip |
| 20 ms buffer, 30 s, by delay alone | **0.16** | **0.16** | no skip |
| 20 ms buffer, first 10 s, with the rule below | 0.66 to 0.68 (5 runs) | 0.52 to 0.65 (15 runs) | no skip |

Our first test let those neighbors bid at the origin. Once TCP took its share, that event had 6.3 Mbit/s of upload for 7.5 of demand,
and the viewer skipped when the others got their turn. It measured overload, so now they cannot reach the origin.

## A short buffer

Behind 20 ms no queue reaches our 25 ms, so nothing was cut. A trace showed 10 to 20 ms of standing queue together with 10 to 30% loss. Either
alone is ordinary: our own bursts make the first, and a radio the second. So after 8% loss, 5 ms beyond a datagram's own time counts as a queue (`overflow.h`).

| A cut there | CUBIC | BBR |
| --- | --- | --- |
| takes a tenth, as elsewhere | 0.53 | 0.45 |
| takes 30% | 0.57 to 0.76 | 0.43 to 0.51: it lets the queue empty, and our next probe undid the cut |
| and holds for 3 s, or 5 s | 0.62 to 0.71 | 0.43 to 0.69, or 0.49 to 0.64: two cuts left us with just half |
| **takes 40%, and holds for 5 s** | 0.66 to 0.68 | 0.52 to 0.65 |

At first the rule also fired after a throttle had overflowed a long buffer, and the estimate then took 8 s to settle where it needs 1.6. Now a long queue explains the loss.

**Simulated**, 400 viewers, seeds 1 to 3, `decode_p99_ms` without and with the rule (at 253389a, with cuts of 30%): `finals.toml` 354, 367, 341 and 355, 364, 347;
`uneven.toml` 461, 454, 450 and 455, 474, 457. `start_p99_ms` in finals was 3,020, 2,660, 2,660 and 3,260, 2,900, 2,760. One run of each with 300 viewers counted no such cut at all.
With the final rule and 300 viewers in finals, seeds 1 and 2 gave the same figures as without it; with every buffer at 20 ms, 377, 372, 372 became 392, 366, 361.

## A short buffer on a busy machine

CI then failed `cubic_20ms` under the sanitizers. We ran the two 20 ms cases 24 at a time beside a full load of simulations, and found four causes.

| Found | Now |
| --- | --- |
| The buffer runs empty several times a second, and each prompt datagram acquitted it. The first cut came after 2 s. | Each neighbor's mean of the last few delays counts. |
| At half the line the queue showed only now and then, so the second cut came 3 s late. | A queue that outlasts the first cut takes us to a fifth of the line, and keeps us there, on the word of three neighbors. |
| One delay of over 50 ms, a host's hiccup, passed for a long buffer for 5 s. | It takes two. |
| The test built homes and connected in the thread that feeds the origin, so the source stood still for 1 to 3 s. | It does that first. A reader who had not written it found it as strict; without yielding it fails 8 times of 8. |

Before, CUBIC's least share in 72 runs was 0.52. With only the first row, BBR's was 0.49. With all four and a quarter of the line, BBR
failed once in 120 runs (0.48). With a fifth, at 532f7ed, its least in 180 was 0.55 and its median 0.68.
A review found that our first mean, over all neighbors, let one liar start a yield and keep it up for ever.
One run on the way, on a badly overloaded machine, gave BBR 0.06; we do not know why.

The stalled source showed a weakness of its own. After a stall of 1.2 s, the burst put an origin with one viewer's worth of upload 800 ms behind,
where it drops pushes, and a few segments were lost. That is not mended.

## What it does not do

- It does not yield to loss alone, which looks the same on Wi-Fi, where yielding would give the uplink away for nothing.
- The short buffer was tried without path delay. A distant TCP keeps less of a standing queue and causes less loss, and may go unnoticed.
- A neighbor that always reports no delay stops every cut, and a liar that is the only one probed is believed.
- A false first report overloads a slow line until the next probe gets through, and can cost it a few seconds.
