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
