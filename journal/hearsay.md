# Hearsay costs nothing by itself

**Problem.** [The ledger](ledger.md) was still worse than none. Slander rationed everybody's repairs, sixteen sites made a small audience wary,
and many sites failed its roots. Each time a verdict acted alone. Now one acts only where a host also sees trouble for itself.

All figures are simulated, on 8-core VMs, by `tools/scoreboard` with paired seeds. "Before" is 9add3ac. The attack is a scenario's `[stuffers]`:
`sites = 16, ports = 100, ids = 3200`, or `sites = 1024, ids = 1024`.

| Decode p99, ms | `--without ledger` | Before | After |
| --- | --- | --- | --- |
| `homes`, 200 viewers, 16 sites, 8 seeds | 835 | 943 (+12 ± 2%), 3 runs broken | |
| The same, 12 other seeds | 838, 1 broken | | 853 (+1.8 ± 0.7%), 1 broken |
| `finals`, 30 viewers, 16 sites, 16 seeds | 291 | 359 | 299 (first draft) |
| The same, 1,024 sites | 293 | 454 | 297 (first draft); 309 on other seeds |
| The same, no attack | 285 | | 290 (first draft) |
| `homes`, 30 viewers, 1,024 sites, 24 seeds | 1,047, 7 broken | | **1,169**, 7 broken |

The last row misses. There viewers really starve, which seems to raise the bar for roots. The 24 large runs of `stuffer_test.cpp` hold.

- **Overdrawn viewers are only checked**, until one is caught. We first let any cheat switch rations on, which cost 4% on `homes`.
  Since a false verdict is now harmless, the ledger's burst fell from 4 to 1.5 s, and `takers` with 400 viewers from 495 to 473 ms.
- **Wariness comes from neighbors.** The two lanes for a stranger are only for wary hosts now.
- **Starving neighbors of the origin raise the bar for roots.** The fixed 20 sites were too many for small events and too few for gangs. 80 `clique`
  viewers who came first shut out 480 others for good. Now those start after a median of 12 s, which still breaks promise 3.
- Not built: only a viewer's own word, with no sums of taking. A sly glutton looks like a viewer that has just moved for two heartbeats, at each neighbor.

## The alarm

| Quorum | Later poison, seeds of 32 | Overhead from a tenth of alarmists, points (200 viewers) |
| --- | --- | --- |
| Half of the neighbors | 6 of 24 | 0.6 to 1.3 |
| Two fifths | 1 of 24 | 6 |
| A third, for 8 s at a time | 3 | 6 |
| **Half, or two fifths of those that have delivered** | 3 | 0.9 to 1.3 |

## Shedding

An overdue joiner's bid displaces up to six viewers, one in each lane, and all are patchy until one of them is shed. So the weakest should go soon.

| `scarce`, 400 viewers | Whole, patchy, % | Sweep, broken of about 300 |
| --- | --- | --- |
| Before | 77.6, 3.9 | 3 to 4 |
| The joiner bids 23 | 80.6, 1.5; but 3 of 16 overload stories start too late | |
| All go after 1 to 3 s | 80.6, 1.3 | 12 |
| Only those who were shed before | 78.9, 3.7 | as before |
| The weak, if one neighbor starves | 80.7, 1.1 | 18 |
| **The weak, if two starve and the stream flows** | with 1,000 viewers: 82.3, 1.8; 81.1, 2.0; 84.0, 1.6 | 3 |

Without "the stream flows", an origin's restart shed a viewer, and sweep seed 70209 broke on 29 shuffles of 31, against 7 before and after.
We guessed that the harm was a bid that outlasted the first picture. Ending it there changed nothing.

A weak joiner that had been shed bid less than every newcomer, and under gluttons waited over 15 s in 2 runs of 80. It now keeps its bid until it has played: none of 80.
That costs a deep shortage. With three quarters of `scarce`'s upload, whole and patchy went from 45 and 4% to 41 and 8%.
With 20,000 viewers, `scarce` was 76.0% whole and 3.7% patchy while the weak went in half the time. The final three tenths were not run at that size.

## Attackers, a tenth of `takers.toml`

Decode p99 in ms, shortly before the last change to shedding. With 1,000 viewers, seeds 1 to 3. No honest viewer was banned.

| | Open | With tickets | 20,000 viewers, one seed |
| --- | --- | --- | --- |
| None (`finals`) | 322, 339, 321 | | 322 |
| Gluttons | 486, 530, 512 | 471, 524, 479 | 673; 691 with tickets |
| Gluttons that change keys | 447, 526, 479 | | |
| Boasters | 391, 472, 424 | 417, 493, 420 | 474 |
| Polluters | 397, 417, 423 | 418, 427, 411 | 408 |
| Accomplices | 494, **collapse**, 510 | 478, **collapse**, 521 | 509 |

Promises held in all other runs, but up to 17% of joiners were told to retry. **Seed 2 of the accomplices collapses, as it did before**, from 49 s on, and we have not found why. Without the ledger nobody plays at all.

## A second reader

The changed tests are as strict for the states that they now set up, and new ones cover the state before a catch. Seven broken fixes each turned a new test red.
The tests of the trackers' flag went with the flag; `PollOfTwenty` has their quorum. The later catch, and repairs before a verdict, are meant. The gang's test is weaker: it
now needs witnesses, as the rule does. The poison story is unchanged. In stuffed `homes` with 30 viewers, honest ones were still caught: see below.

## Three causes, from traces

Simulated, on a shared machine, on 9c5a211 with the changes above. Some of the gang's runs "before" are from c8406bd. Accomplices' seeds 1 and 3,
and the gang at 80 addresses, ran with notice from one starving neighbor.

**Honest viewers were caught.** We suspected the repair debt, but nearly all catches were broken words, first in lanes 3 to 5. The tracker took one renaming a second from an
overdrawn viewer, lowest lane first. Now each lane has its own limit.

| `homes`, 30 viewers, 1,024 sites, seeds 200 to 223 | Decode p99 | p50 | Broken runs | Violations |
| --- | --- | --- | --- | --- |
| `--without ledger` | 950 | 251 | 4 | 19 |
| Before | 1,000 | 261 | 3 | 28 |
| **Now** | 938 | 262 | 3 | 38, of which 26 in one run |
| Short notice (below) from one starving neighbor, not three | 947 | 269 | 3 | 38 |
| The bar ignores the first two who starve | 1,007 | 257 | 5 | 25 |

The noise in p99 is 2 to 5%, so its gain is not proved. The median still misses.

**The accomplices' collapse.** Their tenth of the votes keeps one of them in every lane, and the origin often has only two places there. When the honest root left, accomplices
took its place one after another, each for a trial of 3.5 s. Six votes and the credit for growth made a bid of 125, which no hub could displace. A wary origin now gives no such
credit. Seeds 1 to 3 keep all promises, with a p99 of 452, 556 and 486 ms. A gang that pools its votes on fewer members was not tried.

**A gang that comes first.** Others waited 2 s to count as starving, and then 3.5 s for the roots' trials to run out. The second wait is now 0.7 s. With the gang at 16 addresses
the median start fell from 5.7-6.4 to 3.3-5.2 s. Promise 3 still broke in 1 run of 3, for one viewer (before: 1 of 8); at one address in 1 of 3, for three (before: 1 of 4).
At 80 addresses it broke in 2 of 3, for up to 45. Counting only the sites that the origin turns away was slower, and one ceiling for all trials changed nothing.
