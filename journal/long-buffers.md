# A viewer that fought an upload in place of yielding

**Problem.** In one pass of the real-time tests, `SharedUplink` gave TCP under half of a 4 Mbit/s line with a 200 ms buffer twice: 0.41 with BBR, and 0.498 with CUBIC. Its usual share was 0.61 to 0.66.

**Wrong guess:** a recent change, such as [the guard](guard.md), had shrunk the margin. `RateEstimator` was still that of release 2f768ab7. Twelve to sixteen copies of the test on two cores, with each reading logged, showed three causes.

- **Cut, probe, cut.** A growing queue counted as the viewer's own overload, so it cut its rate, paused and probed. TCP's window waits for a burst, so the probe found nearly the whole line, and the queue grew again.
  Only a queue that stood still made it yield. That took 2 to 4 s, and in one run 10.
- **The fight hid its own end.** Its swings count as jitter, which raised the threshold for a queue to 50 to 90 ms. BBR keeps about 45, so the viewer took the line for clear.
- **The test's line is slower than it says while the host steals time.** Its shaper saves tokens for one packet only. With a standing queue, TCP and the viewer together got as little as 0.65 of the line.
  That fits the run with CUBIC, in which the viewer had yielded in time and sent 0.31, and its probes had read up to 7% low.

**The mend.** A second cut within 2 s also yields. While it yields, the threshold uses the jitter from before the fight. And it yields to a quarter of the line, not a third, which is the margin against the last cause. The test is unchanged.

| BBR's share, 24 runs each, side by side | The lowest three | Median |
| --- | --- | --- |
| Before | 0.49, 0.55, 0.56 | 0.62 |
| Yield if a probe undid the first cut by a fifth, and the calm jitter | 0.59, 0.59, 0.60 | 0.62 |
| Before, with a shaper that saves two packets | 0.51, 0.54, 0.55 | 0.61 |
| The second row's rules with that shaper (one run never began) | 0.53, 0.58, 0.60 | 0.62 |

In the run with 0.53, the probes read just what the cuts had left, so the rule became any second cut. The two rules were not measured apart with real processes; each has a test in `long_buffer_test.cpp`.

| 12 runs each, side by side, with about a quarter of the CPU stolen | Before | Now |
| --- | --- | --- |
| CUBIC, 200 ms | 0.51 to 0.62 | 0.56 to 0.69 |
| BBR, 200 ms | **0.43** to 0.68; three under half | 0.55 to 0.69 |
| CUBIC, 20 ms | 0.51 to 0.83 | 0.54 to 0.80; the viewer skipped once |
| BBR, 20 ms | 0.57 to 0.78 | **0.34**, then 0.64 to 0.77 |

In twenty more runs each of the new code alone, beside two fuzzers on the same cores, the lowest were 0.53, 0.50, 0.57 and **0.41**, and two with CUBIC at 20 ms failed another check.

**Cost.** A viewer gives a quarter less while another program uploads. A line that shrinks twice in 2 s is used to a quarter of its best until 1.5 s after its queue has gone. The simulated figures of `Estimate.*` did not change with the two rules.

**Not solved.** In the run with 0.34 the viewer never cut or yielded, so none of these changes was in play. A logged run with 0.46, one of 24 beside two Chromiums, shows how: waits for a core made 9 ms of jitter,
and from 8.3 ms on, loss counts as a radio's.

Do not run many copies under `chrt -f` on few cores, as [the last search](short-buffers.md) did: twenty starved a kernel thread that held the network's lock, and the whole machine's network commands hung.
