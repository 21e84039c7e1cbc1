# The unluckiest joiner under overload

Superseded by [shedding.md](shedding.md).

**Problem.** `overload.toml` had held with 1,000 and 4,000 viewers. With 20,000, at 3f75ca2, it broke promise 3 on all three seeds:
9, 22 and 6 of 2,000 joiners had not played after 15 s, and the slowest took 20.6 s. All figures are simulated.

We logged every joiner that was still waiting, every 2 s. They had all six lanes and thirty neighbors. What they lacked was one whole
*keyframe*: the largest segment is the least likely to survive a choked mesh, and each second is another throw of the dice. So the
count falls about tenfold in 2 s, and a larger audience finds a longer wait.

Joiners still waiting, on seed 2. Each row adds to the one above.

| Rule | Commit | After 9.5 s | 11.5 s | 13.5 s | 15 s |
| --- | --- | --- | --- | --- | --- |
| Bids rise from 6 s | 3f75ca2 | | | | 22 |
| From 4 s; keyframes are pressing; a moment without the stream in reach no longer resets the wait | b16ed7d | | over 37 | over 2 | run stopped |
| From 3 s, to 90 instead of 50; it searches eagerly | 1d3e715 | 174 | 17 | 1 | 1 |
| From 6.5 s it serves only two hosts, to free its seats | 5e6f58d | 170 | 23 | 2 | 0 |
| It repairs only keyframes, and prefers suppliers that decode (run stopped at 72 s) | | 168 | 20 | 1 | 1 |
| **It waits for a keyframe until that would play** | 6fd4ea2 | 88 | 2 | 0 | 0 |

**Wrong guesses.** The stuck joiners had no free seat, and we took that for the cause; freeing seats changed nothing. Neither did choosing
better suppliers. The cause was our own impatience: a joiner gave up on a keyframe at an age of 1.35 s, though it would play until 1.96 s, and
under overload the lanes alone take 0.6 s. We have not run the last rule without the two before it. They may be of no use, and should go if so.

With 500 viewers, pressing for keyframes alone did nothing (slowest 11.0 to 12.2 s against 11.1 to 12.6, six seeds), and raising bids
2.5 s sooner took 2 s off.

**The margin is thin.** On seeds 1 to 3 the slowest of 2,000 joiners took 12.6, 11.8 and 13.0 s. Ten times as many might use up the rest.

At 6fd4ea2, `hostile` (delay 4,000), `outage` and `overload` also held on three seeds with 1,000 simulated viewers. With real processes, on seed 1
and a 32-core AMD EPYC VM, `hostile` held (p99 560 ms, 2.35% CPU a viewer) and so did `overload` (377 ms, 2.28%, slowest joiner 10.1 s).
