# What spares buy

A *spare* is a packet dealt beyond a segment's blocks, so that one loss costs no round trip ([protocol](../docs/spec/protocol.md)). The origin adds 5% while the
audience has upload to spare. Viewers that upload nothing, as on a metered line, get none.

![The p99 of decode age against overhead](spares.svg)

| `--spares` | `mixcast` | `greedy` | `unmixed` |
| --- | --- | --- | --- |
| 0 | 329 ± 1 ms at 13.1% | 331 ± 1 ms at 13.1% | 336 ± 2 ms at 19.5% |
| 2.5 | 322 ± 2 ms at 15.1% | 320 ± 3 ms at 15.1% | 321 ± 1 ms at 21.5% |
| 5 | 316 ± 1 ms at 17.4% | 314 ± 2 ms at 17.4% | 315 ± 1 ms at 24.0% |
| 10 | 313 ± 2 ms at 21.8% | 314 ± 2 ms at 21.9% | 312 ± 2 ms at 28.8% |

**Simulated** on `finals.toml` with the mesh of d6a3eef: means of eight seeds, with standard errors. Every promise held in all 96 runs.

- **The first 5% take 13 ms off. The next 5% take 3**, since spares lengthen the queue behind a keyframe.
- **On these clean lines, neither min-cost flow nor mixing is ahead.** `greedy` replaces the flow, and `unmixed` forwards the origin's rows as they came.
  Both get the same spares and all other rules. `unmixed` carries seals, which plain trees would not need: its links get 6% more, and
  6.5 points of its overhead are theirs. [Homes](ablations.md) is where mixing has been ahead.

```bash
builds=()
for strategy in mixcast greedy unmixed; do
  for spares in 0 2.5 5 10; do builds+=("build/bin/mixcast-lab --strategy $strategy --spares $spares"); done
done
tools/scoreboard "${builds[@]}" --play finals:8 --seed 8200 --rows rows.jsonl   # about five core-hours
tools/draw-spares journal/spares.svg rows.jsonl
```
