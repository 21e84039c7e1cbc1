# Where promise 3's three seconds go

**Problem.** At 9add3ac, 42 of 4,000 fresh sweep seeds (from 50000001) broke promise 3. We traced the first viewer that broke in each, four times a second: what it
waited for, who held that, and what filled its downlink. All figures are simulated, on 8-core VMs, and paired with `tools/scoreboard`. Commit ac1f454 has a switch
for every design below, and the traces.

| Cause | Runs | Mended by |
| --- | --- | --- |
| A joiner never played | 16 | [A quicker start](quick-start.md), and the origin's rate |
| Only the origin held a segment, for seconds | about 9 | Seeding |
| A narrow downlink never caught up | about 8 | The window, and what is waited for after a cut |
| Two hiccups were taken for a cut | 4 | Joining them |
| It resumed after segments that were owed | about 5 | Allowing for a late notice |

The sets below were chosen because they had failed, so they say which design is better, and not how often events break. Their shuffles were new.

## The origin throttled itself

Its first three receivers had narrow downlinks, a keyframe overfilled them, and their votes cut the origin to a tenth for a minute. That began 6 of the 16 runs
with a joiner that never played. Now it takes three quarters of the receivers, and the first cut is taken back within seconds.

## Seeding

When several roots fail together, hundreds ask the origin for the same hole. It served them in turn, or refused all while it was behind. One segment's *first* copy left
at an age of 4.5 s, though the origin had by then sent six times the hole. Ten such events, 8 shuffles each (two sets of shuffles, so two references):

| Design | Broken of 80 |
| --- | --- |
| As it was | 55 |
| No new roots while the origin is behind | 50 |
| Two copies of what nobody holds, among the other repairs, and a larger share for those | 35 |
| **One copy, ahead of live packets, and no old repairs of anything else meanwhile** | 35 |
| The same, serving other repairs too | 41 |
| The same, only to roots | 44 |
| **The same, and no time for roots that are silent or on their way out** | 25 |

Our first form was worse than nothing: every host seeded, and by age alone. A late lane then made its segments rare, whose seeds made it later. Overhead on hard events
went from 40% to 92 and 298%. So only the origin seeds, and its own queue does not count toward a segment's age.

Seeding then broke hard seed 516 on 6 shuffles of 8, where 239 viewers have an origin of 2 Mbit/s. Its callers' refusals, leads and pings already filled the line. A server whose
control traffic passes a tenth of its uplink now ignores all but the statuses of those whom it does not serve: none of 7. Fewer links did nearly as well, but would keep a
successor out. Ignoring all but their repair orders did nothing.

We expected longer adverts, prompt news of a late segment and more head-of-line wants to speed the spread. None moved the result beyond its noise, nor did a search for
neighbors that hold the segment, nor sending each lane's first root before the others.

A root's round trip grew with the load that being a root brought, and that counted as distance. In eight crowded starts the origin changed up to 30 roots a second. The least round
trip took their `decode_p99_ms` from 2,250 to 1,886. A rest between evictions did as much alone, and nothing on top.

## Narrow downlinks

Fifteen made-up events with 12 viewers at 1.45 to 1.7 times the stream, hiccups and a cut; 12 shuffles each. Each row builds on the bold ones above it.

| Design | Broken of 180 |
| --- | --- |
| As it was | 40 |
| Orders paced by the rate at which packets had come, as in NDP | 69, and 142 at nine tenths of it |
| **A smaller guess at a size that is not known yet** | 27 |
| **After a cut, no wait for a hole unless much is held behind it** | 14 |
| No replacements for lost repairs, or none at all | 37, 42 |
| **A least window of 250 ms, not 100** | 0 to 1 |
| A window that ignores loss | 13 |

We had closed the window because the buffer overflowed. But loss before a bottleneck costs nothing, and an idle line does. With a single supplier the bursts themselves
are the trouble, so a supplier now paces a receiver that loses more than it can replace. Two such events went from 12 broken shuffles of 12 to none. A third, with 60 frames
a second, still breaks on all.

## A story on the edge

With all this joined, 60 viewers at 500 kbit/s missed their story's limit for the slowest start, 4.2 s against 4. They do so on about one seed in seven, and of some twenty
changes that we tried, one helped: a joiner that has waited 2 s now presses for its repairs. On two sets of other seeds, 480 and 384, the slowest start fell by 80 and 105 ms,
and misses from 114 to 101. `decode_all_p99_ms` rose by 15 ms there, and nothing moved elsewhere. **So the story passes mostly by its seed.**

## The 21st neighbor

After a stall of its own line a viewer holds its seats for longer. That also brought back seats that had lapsed and gone to others, and new orders then kept them.
They now count, but cannot be used. One run in 3,000 showed 21 even so, as a hiccup ended, and we did not find why.

## A second reader

The helper in `resuming_test.cpp` and one call in `push_queue_test.cpp` changed with their interfaces, and are as strict. Every new test failed with its fix undone.
Two faults were mended: a paced receiver's wait counted as its supplier's lag, so that no other was offered repairs; and a seed's taker could order it without end.
Left: a stranger who always asks first can take every turn at a hole. While that empties the budget for seeds, the origin repairs nothing else that is overdue.
