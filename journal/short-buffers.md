# Why BBR got under half of a short buffer

**Problem.** `SharedUplink/bbr_20ms` failed in CI: a BBR upload got 0.46 of a 4 Mbit/s line with a 20 ms buffer.

**The wrong guess** was that a busy machine's jitter passes for a radio's. With 16 to 28 copies at once on four cores, none of 608 runs failed, nor did
any of 32 beside 32 spinning processes. The test fails on a *quiet* machine. With the programs under `chrt -f 1`, which makes many copies as punctual as one, 4 of 120 got 0.50 or less.

**Cause.** A punctual viewer paces smoothly at 97% of the line, so the buffer drops mostly TCP's bursts. In most bad runs the viewer had yielded after 0.3 to 0.5 s.
But by then BBR had seen two intervals with heavy loss and the same delivery rate, which it takes for a policer. `TCP_CC_INFO` showed its bandwidth frozen at
530 to 700 kbit/s, with a gain of 1, for about 4 s, on a line that stood three quarters idle. A busy machine hides this, because a late viewer leaves gaps.

**Design.** Echoes come every 250 ms, so the viewer cannot notice much sooner, and has to leave room beforehand. Once `BufferDepth` knows that the buffer is short,
the viewer uses 85% of its estimate, and yields to the first reading that has both a queue and over 5% loss.

Real processes under `chrt -f 1`, 24 to 28 at once on four cores. The test is unchanged.

| The upload's share | Runs | The lowest three | Median |
| --- | --- | --- | --- |
| Before | 120 | 0.36, 0.43, 0.47 | 0.76 |
| Yield to the first reading, on any line | 120 | 0.53, 0.60, 0.68 | 0.77 |
| Only in a buffer known to be short, where it also uses 80% | 168 | 0.57, 0.68, 0.71 | 0.80 |
| The same with 87% | 168 | 0.67, 0.67, 0.69 | 0.79 |
| 85%, known only after three lost datagrams and a confirmed estimate | 240 | 0.48, 0.50, 0.54 | |
| **85%, known after two lost datagrams and a long run without loss** | 300 | 0.57, 0.64, 0.68 | 0.78 |

The room was not measured without the quick yield. In both runs with 0.57, the probes had lost only one datagram, so the viewer behaved as before.

**What failed.**
- Yielding to the first reading on any line took radios for fights: their mean estimate fell to 0.74 of the line (simulated).
- Taking a probe's lost ping as evidence marked lines with 1% random loss and a 200 ms buffer as short, and `hard/seed-516.toml` broke.
- After a line had shrunk, the viewer yielded to its own probe. The quick yield now needs an estimate near its best, since only then is room left.

**Cost and limits.** A viewer behind such a buffer uploads 15% less. The buffer stays unknown where the probes happen to fit into it, which is under 1% of the
real runs, and 1 or 2 of 20 simulated lines with distant neighbors. One hiccup of 25 ms disproves it until the viewer restarts.
With 200 viewers and one seed (simulated), `jitter` gives the same figures as before, and `homes` decodes in 723 ms at p99, against 729, with 3.0% bad minutes against 2.5%.
Three changes to servers also lie between those two runs.
