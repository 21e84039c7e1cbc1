# The solver

**Problem.** A receiver must split its needs over neighbors that differ in distance, load and what they hold. Both of its
questions have one form, needs to suppliers with convex costs, so there is one solver (`schedule::assign`) under two small
models: `plan_lanes` and `plan_repairs`.

| Option | 20 neighbors × 60 segments, p99 | |
| --- | --- | --- |
| **LEMON network simplex** | 0.44 to 1.03 ms | chosen |
| LEMON cost or capacity scaling | 0.79 and 1.35 ms in an earlier study of a like size | do not compile as C++20 |
| Greedy, cheapest first | not built | gives a contested place to the lane that had another (`LeavesAContestedPlace…`) |

Measured with `build/bench/schedule_bench` at 94f0d5d, 3,000 schedules at each of three supply levels, on a 32-core EPYC VM
shared with builds; medians were 0.23 to 0.25 ms. The goal was 2 ms. `Assignment.IsAsCheapAsTheBestOfAllPlans` compares 2,000
small cases with brute force.

Real schedules are far smaller: one or two deficits, and a p99 of about 0.1 ms in the finals. What mattered was not calling
the solver at all when no lane has a better offer and nothing is overdue.

**Wrong guess.** We expected the solver's quality to matter. Its inputs mattered more: offers are up to 600 ms old and many
receivers act on the same one, so about a quarter of all standing orders are refused. A refusal costs one round trip.

## Where the flow beats a greedy rule

`--strategy greedy` serves the most urgent need first, each unit from wherever it is then cheapest. We let it solve each real problem both ways (simulated, 120 to 150 viewers, one seed each):

| | Plans of lanes | Greedy's costs more | Greedy leaves a lane unplaced | Plans of repairs | Costs more | Orders fewer |
| --- | --- | --- | --- | --- | --- | --- |
| `homes.toml` | 12,087 | 8.1% | 0.4% | 54,034 | 2.0% | 0.01% |
| 5% loss | 5,516 | 9.6% | 0.7% | 161,507 | 1.8% | 0.01% |
| 3 Mbit/s on the finals' uplinks | 5,066 | 7.1% | 1.3% | 40,892 | 0.7% | 0.1% |
| `scarce.toml` | 62,940 | 11.9% | **4.3%** | 550,995 | 2.2% | 0.4% |

So the flow finds a better plan for one in ten, most of all with scarce slots. **No viewer can tell.** In `scarce.toml` with 120 viewers on four seeds, 84.2% of the windows were whole with the flow and 84.8% with greedy, and 1.1 and 1.0% patchy.
A lane that stays unplaced is planned again within 20 ms, and a slot that one viewer wins in a shortage another loses. We know of no audience in which the flow wins. It takes 2% of a simulated viewer's time.
