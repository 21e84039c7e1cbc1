# A roll call when most suppliers fall silent

All figures are simulated, at `--delay-ms 1800`.

**Problem.** `seed-3085.toml` broke promise 3 on 1 of 24 shuffles, and on none in 2f768ab7. Its test had been loosened for that.

**Wrong guess: a regression.** In its first 23 s, somebody misses frames on 33 of 48 shuffles, and on 32 in 2f768ab7 (439 and 304 segments). Mostly their stretches are too short to count. So both versions were near the limit.

**Cause.** About three quarters of the running viewers are paused in one instant. A survivor suspects its suppliers after 110 ms, but its idle neighbors only after 645.
So it ordered four lanes from one that was paused, waited 300 ms, and then ordered five from another. It heard so little that its receive clock hardly moved, and with that its timeouts. The origin was its neighbor throughout, and was first asked for a repair after a second.

**Rule.** When most of a viewer's suppliers are silent, and at least two, it pings all its neighbors. Until one is heard again it gets no order. A false alarm costs a few small datagrams, and a round trip without the idle neighbors.

To measure it we kept only that pause and the departures before it, and ran 21 s on the seeds 1 to 60.

| | Segments missed | In so many runs | Decode p99, ms | Bad minutes, % |
| --- | --- | --- | --- | --- |
| Without | 35 | 6 | 1,099 | 7.0 |
| **A roll call when most are silent** | **0** | 0 | 761 | 2.8 |
| That, and more: absent neighbors make room for dials, get no wishes, and send it to the trackers at once | 0 | 0 | 764 | 3.3 |
| All that, but only when all suppliers are silent | 22 | 3 | 984 | 7.2 |
| Fresh seeds 61 to 130, without | 128 | 11 | 1,293 | 8.7 |
| The same with the rule | 18 | 2 | 911 | 4.4 |

The further rules gained nothing, and were left out. Viewers in a shard make no roll call: they have slack and an edge. We did not measure one there.

**What is left.** In `seed-3085.toml`, viewers still miss frames around its partitions, in stretches that are too short to count.
One of the 130 runs had a viewer with 21 neighbors without the rule (seed 127), and another with it (seed 52). Neither is traced.
