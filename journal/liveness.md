# Who is late: they, or we?

**Problem.** Twelve thresholds, from 70 to 2,000 ms, said when a neighbor had failed, and three kinds of slack corrected them.
None knew the path's jitter, and none could tell a silent neighbor from our own hiccup. Seats were taken in eleven places, and
`homes.toml` saw 21 and 23 neighbors.

All figures are simulated, on 8-core VMs. A *shuffle* is `--shuffle`: the same event with other luck. Effects come from
runs in pairs with complementary settings, fitted by least squares; we quote those beyond twice their standard error.

## What was built (12bd704, 4868cc3)

| Part | Replaces |
| --- | --- |
| `FailureDetector`: the promised period, plus seven times RFC 3550's jitter | The thresholds for suppliers, roots, receivers and idle neighbors |
| `ReceiveClock`: the latest time that any datagram would have come, had it not queued | Slack, tremor, and "when nobody is heard the fault is ours" |
| `LossDetector`: RACK's reordering window | Reporting every gap at once |
| `Seats`: one table of who must leave how many free | Five reserves, compared with both `<` and `<=` |

With these alone, `finals.toml` did not move (p99 364 ± 3 against 367 ± 3 ms, 8 seeds, old definition). On `homes.toml` with 500
viewers, `neighbors_max` fell from 22 to 20. Runs during the work still showed 21 or 22 now and then. No simulated run at b4d4234 did, but one of three with real processes showed 22. We have not found how.

## Wrong guesses

- **Two keepalives make a timeout (90 ms).** They leave on a 20 ms tick, so one lost keepalive looked like a death. At 130 ms, seed 98's
  p99 was 118 ms lower. It is now two periods and a tick.
- **A silence is an outage.** On a slow stream it is also what losing two suppliers looks like, and the grace that followed slowed the
  recovery (p99 +65 ms in seed 98, +35 in 250). Worse, a stall of 130 ms that everyone shares leaves no silence at all, since far
  neighbors' packets are still in flight. A stall is now a sudden delay on two paths at once.
- **A busy host may drop what it owes a silent receiver.** After a shared stall the origin suspected five roots for a moment, and
  dropped one frame for all of them: nobody could decode it for 900 ms. That was 3 of 42 seeds of the story in `stalls_test.cpp`.
  Such pushes now go last instead of nowhere: 0 of 42.
- **Subtract our own delay from each lane's age.** The clock runs a little late all the time, so every age read low, and the median on
  `homes.toml` rose by 16 ms. Samples are now left out while we are more than 65 ms behind.

## A weak viewer hurts only itself

A trace of a poor Wi-Fi viewer showed the collapse. After its own hiccup of 1.5 s all six lanes looked hopeless, so it ordered
them all again with their backlog. That filled its downlink, and they looked hopeless again. Lanes are now judged without our own delay.

A link that opens behind our own queue takes it for the path's base delay, and would set the clock right by mistake. Such a link now
counts only once the queue has been empty. On the first 50 s of `corners.toml` that took 2.9 violations off a run, and 3.3 s off `start_p99_ms`.
A queue that never empties still cannot be seen. So *choked* means that
over 15% of what is sent to us is lost. With 30 viewers, a tenth of them on 8 Mbit/s uplinks and cut to 1.5 Mbit/s down after 15 s,
the others' p99 was (mean of 12 seeds):

| A choked viewer | p99, ms |
| --- | --- |
| carries on | 526 |
| bids as a leaf | 492 |
| offers its lanes as late | 414 |
| rations its repair orders | 457 |
| does all three | 360 |

**Lost:** lowering a bid after each hiccup (p99 −5 ms on `homes.toml`, within the noise), and adding 20 ms to offers for each (p50 +6).
A host has one hiccup a minute, so by the time it knows, the harm is done.
