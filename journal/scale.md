# The first large simulations

All of this is **simulated**: the shipped protocol objects, packet by packet, on a 32-core AMD EPYC VM.

```
build/bin/mixcast-lab sim scenarios/finals.toml --viewers N --out out/N
tools/draw-scale journal/scale.svg out/*/report.json
```

![Delay, overhead and control traffic against the size of the audience](scale.svg)

That is seed 1, at ced8d94. Every promise held at each size. The origin grows with the audience, so the trees
gain little depth, and a viewer's cost is flat.

At that commit and 1,000 viewers the simulator gave a p99 of 356 to 381 ms and 13.8% overhead, and real processes 387 to 393 ms and 12.5%.
The mesh has changed much since, and [the manual](../docs/figures.md) has newer figures.
The simulator does not model a viewer's turns of 4 ms, or a busy machine.

## Large runs

Every promise held in each.

| Scenario, viewers | Seeds | Commit | Decode p50 / p99, ms | Missed | Start p99, ms | Origin's share |
| --- | --- | --- | --- | --- | --- | --- |
| **`finals`, 200,000** | 1 | ced8d94 | 208 / **373** | 0 | 3,400 | 0.23% |
| `finals`, 200,000 | worst of 3 | 554a08f | 208 / 376 | 0 | 3,480 | 0.23% |
| `flash`, 40,000 | 1 | ced8d94 | 215 / 547 | 0 | 3,360 | 0.28% |
| `uneven`, 150,000 | 1 | 554a08f | 197 / 430 | 0 | 4,060 | 0.20% |
| `hostile`, 20,000 | 1 | 554a08f | 240 / 495 | 663 | 4,840 | 0.26% |
| `hostile`, 20,000, delay 4,000 ms | worst of 3 | 3f75ca2 | 244 / 536 | 485 | 7,440 | 0.27% |
| `outage`, 20,000 | worst of 3 | 3f75ca2 | 235 / 995 | 1 | 6,760 | 0.25% |
| `overload`, 20,000 | 1 | 554a08f | 208 / 367 | 0 | 8,960 | 0.29% |

At ced8d94 the finals took 17 GiB and 727 minutes of CPU: 46 minutes on 20 threads of a busy machine. At 0d5ad02 they took 27 minutes on 22.
Three things broke only at these sizes: [the origin's receivers all dying at once](standbys.md),
[the first seconds of a crowd](crowds.md), and [the unluckiest joiner under overload](overload.md).

`mixcast-lab sweep --seed 1 --count 1000 --max-viewers 300` drew harsh random scenarios, at that time with steady links only. All 1,000 kept every promise at ced8d94,
but [2 or 3 in 1,000 fresh seeds did not](unseen-seeds.md).

## A million, on paper

- **Origin.** At today's ratio it needs 5 Gbit/s and 17,000 links. One process fills 1 Gbit/s on 0.8 cores (`origin_bench`) and keeps
  at most 8,000 links, so it would take a few named relays below it. With 1 Gbit/s alone, the trees need most of another hop: about 40 ms.
- **Trackers.** One holds 200,000 viewers in 91 MiB and admits 20,000 a second (`tracker_bench`). Every viewer reports to every tracker,
  so a million would need viewers to be split among them, which is not built. Browsers [need eleven](spreading.md).
- **Viewers.** Nothing changes: none knows more than its neighbors.
