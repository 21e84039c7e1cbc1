# Spending the audience's spare upload

**Problem.** The finals' audience has 1.8 times the upload that it needs, and `decode_p99_ms` had not moved since the baseline. Single changes had failed because two
causes mask each other: a burst goes at the pace of the fullest uplink, and one lost packet decides a frame. All figures here are simulated, with 1,000 viewers unless
noted, and paired by seed. [Real processes](measurements.md#12-one-fetcher-and-the-surplus) are elsewhere.

## What was kept

The origin learns the audience's upload from the trackers' census, and signs two things into every segment (ffcfb08):

- **Headroom.** All hosts book their uplinks as if the stream were up to 30% faster, as far as the surplus and the length of the bursts call for. It follows the smaller of the
  median and the mean, so a few fast lines or liars cannot raise it. It rises slowly, and is gone at once when one viewer in fifty waits.
- **Hedging**, when bursts are short and the audience decodes early, so that loss is what is left. Then 5.5% of all packets are spares, given to the largest frames first,
  and a lane that has stalled is repaired early.

| Finals | `decode_p99_ms` | Overhead |
| --- | --- | --- |
| No surplus | 352 | about 13% |
| Spares 3% | 337 | 15.2% |
| **Spares 5.5%**, and relays move for a gain of 10 ms | 331 to 334 | 16.4% |
| The same without early repair | 342 | |
| Spares 7% | 333 | 19.5% |

In homes (600 viewers) headroom alone gave 871 → 810 ms. Hedging there, or on jittery lines, only cost: overhead went from 18 to 25% in `jitter.toml`. Hence the two conditions.

## What lost

Each has a switch in e8e152c. The change is in the finals' `decode_p99_ms`.

| Design | Change |
| --- | --- |
| Each receiver orders spares by its own losses | +10 ms |
| Roots favor bidders from the far region | +17 ms |
| The origin ignores distance | +14 ms |
| Two roots a lane, so that the origin's queue is short | +7 to +17 ms |
| Receivers prefer near suppliers | +14 ms |
| The farthest receiver is sent to first | +6 ms |
| Small repairs go ahead of live packets | +3 ms |

We expected the first to win, since it is this project's own idea. Our reading, which we did not test: a spare helps only if the supplier has it when the receiver needs it,
and a spare that the origin deals flows down the whole tree ahead of time.

## The bottleneck now

Of the slowest 1%, about 60% is in the farthest region, 46% in the event's first 30 s, and a quarter among joiners. So it is placement: the trees are deep while the crowd arrives, and
cross the ocean more than once. Every local nudge above made that worse. [The next entry](placement.md) found that this reading was wrong.
