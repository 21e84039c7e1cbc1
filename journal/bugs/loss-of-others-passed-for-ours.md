# Viewers took their neighbors' losses for a fight over their own uplink

**How it showed.** With real processes, the interfaces of 8 of 28 viewers went down and up for 40 s. Bystanders played 94 to 98% on time at `--delay-ms 1800`. This had been put down to a true shortage, and the simulator did not show it: ten seeds of a copy of the story missed nothing.

**Cause.** A trace of every viewer showed six bystanders with `uplink.yielded` within 2.3 s of each other. `QueueGauge` leaves out only the one neighbor that loses most. With two away at once, their loss passed for a short buffer that another program is fighting over.
The answer to that is an eighth of the rate for five seconds, so the mesh lost about a quarter of its upload just when it needed all of it.
`scenarios/known/narrow-downlinks.toml` had the same cause with other losses: those of neighbors' own full downlinks.

**Fix.** Loss does not count if the neighbor's echoes had a gap too, which our own buffer cannot cause, or if it says that its downlink is full.

| `narrow-downlinks.toml`, simulated | Shuffles that broke | Violations | Time frozen |
| --- | --- | --- | --- |
| Before | 7 of 24 | 30 | 4.2% |
| Without the loss of those who were away | 4 of 24 | 21 | 3.4% |
| **And without that of full downlinks** | 1 of 24 | 1 | 2.7% |
| Instead of the second: a queue must exceed the jitter until a fight is known | 4 of 16 | 17 | 4.0%, and it misses a real fight in `Estimate.YieldsToAShortQueue…` |
| Instead of the second: loss counts for 5% at most while most paths are clean | 2 of 16 | 12 | 3.7% |

[An earlier try](../one-way.md) found no gain in ignoring echoes from full downlinks. Here only their loss is ignored, and their delay still counts.

**Tests.** `QueueGauge.*`.

**What is left.** Neighbors that all claim a full downlink can hide a short buffer's overflow, but not a queue. Why the simulator's cuts do not cause the yield was not traced.
