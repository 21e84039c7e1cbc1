# A crowd of browsers at the trackers

**The problem.** `browsers.toml` broke promise 3, and half of its joiners were told to retry. With [calls in the simulator](simulated-browsers.md) it was far worse.
All figures are simulated. By cause:

1. **The trackers' lines**, 2.5 Mbit/s each. With 400 viewers, a settled browser cost each tracker 2 kbit/s, and a joiner 7 kB more, most of it for 16 calls.
   A joiner asked again every 300 ms until its first link opened, and repeated each call before a reply could have come.
2. **Phones behind symmetric NATs** spent their dials on browsers, which they cannot reach, and were offered to them. Real browsers had the opposite fault, which
   the simulator hides: with two trackers all took themselves for symmetric, since each channel has a port of its own. Now a browser judges by its calls.
3. **A start of more than 3.6 s** is reported as `retry_later`. Joiners of a settled audience start in 1.7 s. Those of the opening crowd wait for calls, for the ones before them to
   learn their uplinks, and for a keyframe.

The first 32 s, without faults, with 1,000 viewers. The rows are not all of one build: from the fourth on they have the second [`RateRamp`](browser-uplink.md), and pushes that wait.

| | Violations, by seed | Start, p50 ms | Told to retry |
| --- | --- | --- | --- |
| Before, but with the judging by calls | 195, 248 | 8,678 | 91% |
| No introductions for browsers, and fewer repeats | 192, 223 | 8,196 | 90% |
| and trackers' lines of 100 Mbit/s | 4, 10 | 4,219 | 64% |
| Narrow lines again, and 2 s between asks | 128 | 5,900 | 79% |
| and two candidates once a budget for calls is spent | 26, 48 | 5,003 | 80% |
| and a third as many heartbeats | 2, 0 | 4,594 | 75% |
| and later pings (chosen) | 1, 2 | 4,449 | 73% |
| The same on lines of 100 Mbit/s | 0, 1 | 3,904 | 58% |
| Those lines without the budget | 2 | 3,001 | 30% |

Smaller batches alone were a wrong guess (166 and 200): joiners only asked more often. The budget costs a tracker with a wide line 0.9 s, since it is not told its line.

The whole of `browsers.toml`:

| | Violations | `play_p50_ms` | `origin_share` | Told to retry |
| --- | --- | --- | --- | --- |
| 1,000 viewers, seeds 1 to 3 | 3, 1, 3 | 744 to 801 | 0.66% | 51 to 60% |
| 20,000, seed 1 | 17,151 | 865 | 1.46% | 90% |
| the same, with the trackers' lines eight times as wide | 171 | 808 | 0.38% | 52% |

Of those seven, two are joiners that did not play within 15 s, and five missed the first second after a fault of their own. With 20,000, a tracker has 1.25 kbit/s for each viewer,
which is about what a settled browser needs, and nothing is left for joiners.

**Left.** After a cut a browser must open its channels again, and 14 of 864 that were cut off missed too much. We guessed that calls made during the cut had spent its
allowance, but making none changed nothing. A few runs show 21 neighbors in one second, where 20 is the limit; the cause was not traced.
Each browser still holds a channel to every tracker. To spread them, the ledger's votes and the census must first be summed over trackers.

**A second reader** found the changed tests as strict as before. The fingerprint is now checked against the page itself, and the ratio of packets against the rows' sizes; it fails without small rows.
`ACrowdGetsInByWayOfTheOriginsOwnTracker` sets no limit on the delay, whose median is 1.1 to 1.6 s: the goal of 1 s is missed. On 11 of 96 seeds it breaks a promise. In the four that were read,
one of the first viewers, which loses the origin to the crowd, lost more than 3 s. A higher first guess of the uplink did not help (8 of 96 at 3 Mbit/s, 10 of 72 at 4).
