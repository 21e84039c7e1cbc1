# What mixing and min-cost flow are worth

**Problem.** Both are this project's idea, and neither had been run against its plain rival.

- `greedy` serves the most urgent need first, each unit from wherever it is then cheapest. It sees the same costs as the flow.
- `unmixed` forwards the origin's rows as they came, and repairs only from decoded segments. Its rows carry seals, which plain trees
  would not need, so its links get 6% more. Take about 6.5 points off its overhead.

Neither was tuned apart from the product: they share all its other numbers.

Simulated on 8-core VMs, just before shedding came in (adc20bd): 500 viewers, own delays, the mean of seeds 1 to 10 with its standard error.
One run of `unmixed` on homes is missing.

```
mixcast-lab sim scenarios/homes.toml --viewers 500 --seed N --strategy unmixed --out DIR
```

| Scenario | Strategy | p99, ms | p99.9, ms | `clean_share` | `frozen_share` | Missed | Overhead |
| --- | --- | --- | --- | --- | --- | --- | --- |
| finals | mixcast | 337 ± 2 | 420 | 98.9% | 0.002% | 0 | 11.9% |
| | greedy | 338 ± 2 | 435 | 97.1% | 0.005% | 0 | 11.9% |
| | unmixed | 336 ± 2 | 422 | 97.6% | 0.006% | 0 | 18.2% |
| homes | mixcast | 886 ± 15 | 1,864 | 80.6% | 0.183% | 240 | 18.4% |
| | greedy | 877 ± 16 | 1,684 | 79.2% | 0.169% | 330 | 18.3% |
| | unmixed | 906 ± 15 | 2,072 | 76.8% | 0.212% | 629 | 23.9% |

Homes still broke promise 3 then, in nine runs of ten for `mixcast` and `greedy`, and in eight of nine for `unmixed`.

**The flow ties with greedy.** Most problems have one or two needs, and the answer is the same.

**Mixing ties on the finals.** On homes it is ahead in every column but overhead, though we did not establish the noise of the tails.
What it has there is [repair from undecoded rows](repair.md), which took 45 ms off the p99 in paired runs.

**Not built:** a spare lane that is booked for, parity across frames, and seats or deadlines inside the flow.
