# Starting at once

**Problem.** The first picture took 1.9 s on finals and 2.8 s on homes, and longer with a longer delay, since a joiner waited for a keyframe to fall due.
Five functions chose where to begin, and they disagreed.

**Design.** One `Joiner` owns the target keyframe and the live edge. Lanes begin at the edge. `Backlog` pulls what lies between from
whoever has upload to spare, in the lowest send class. docs/protocol.md has the sequence.

Simulated at 3195e99, no `--delay-ms`, seeds 101, 102 and 103, which nothing was tuned on (`mixcast-lab sim scenarios/NAME.toml --seed N`):

| | start p50 | start p99 | backlog p99 | play p50 | play p99 | clean, % | decode p99 | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| finals | 624 to 692 | 1,987 to 2,382 | 302 | 547 to 571 | 720 to 787 | 98.7 to 99.5 | 347 to 362 | none |
| homes | 1,064 to 1,194 | 5,773 to 6,572 | 643 | 1,143 to 1,158 | 2,029 to 2,124 | 70 to 83 | 872 to 932 | 1, 3, 4 |
| flash | 742 to 879 | 2,112 to 2,501 | 385 | 648 to 694 | 995 to 1,023 | 85 to 90 | 425 to 474 | none |
| jitter | 2,140 to 2,794 | 7,179 to 8,061 | 612 | 1,215 to 1,265 | 1,770 to 1,987 | 79 to 81 | 885 to 956 | none |
| corners | 3,420 to 4,155 | 13,946 to 16,280 | 487 | 947 to 983 | 1,254 to 1,640 | 92 to 97 | 705 to 772 | 0, 0, 3 |

With 60 real processes, one run each on a busy machine at the same commit, every promise held. Finals: start 611 / 1,082 ms, play 491 / 716, 98.9% clean.
Homes: start 1,068 / 7,272 ms, play 1,067 / 1,926, 83% clean. Neither run's figures count: 1.2% and 4.7% of joiners were told to retry.

**Where the time goes.** Finals, 1,000 viewers, medians for those who join a full house, before the change below: tracker 52 ms, first offer 230, all lanes
324, keyframe 454, picture 580 (p99 841). **The slow starts are in the event's first seconds**, when 50 joiners a second meet an audience that has
no upload yet: 1,643 ms for those who came in its first 2 s, 1,284 in the next 2, 988 in the next 4. That is the whole of finals' p99, and most of jitter's.

## Tried

Simulated, 400 viewers unless said otherwise, means of two to four seeds.

| Change | Result | |
| --- | --- | --- |
| A status follows the welcome: one round trip less | finals' start p50 745 → 672, homes' 1,262 → 1,190 | kept |
| A joiner gives up segments before its keyframe after 500 ms, and its lanes reach back no further | jitter's first 40 s: start p50 3,568 → 2,577, decode p99 1,311 → 1,088 | kept |
| No repairs for a joiner's first 1.2 s, as before | start p50 767 → 1,028 | gone |
| Lanes begin live, and the backlog runs until all six are granted | no gain | dropped |
| Ordering again from a neighbor that turns out quicker | no gain | dropped |
| Preferring neighbors that hold a seat already | no gain | dropped |
| All of a waiting joiner's repairs press | no gain on corners or homes; jitter's start p50 2,566 → 2,988 | dropped |
| Windows of 400 to 900 ms, batches of 4, larger guesses at a keyframe | within noise | |
| A cushion of 100 ms | 10 to 55 ms sooner | not taken: less than a repair's time |
| A window of 96 packets, whatever the bitrate | broke promise 3 at 8 Mbit/s | gone |
| After a fault, the gap as a backlog | 130 missed segments a run on hard seed 250, against 8 by lanes | gone |

That last was a wrong guess. When a partition takes the roots with it, only the origin has the gap. A lane's backlog leaves it once
and serves a tree, while pulls all queue at the origin.

**Not tried.** A hello without a knock would save another round trip, at the price of key exchanges for unproven addresses.
Holding the lanes back until a long backlog is in would let narrow downlinks start from an old keyframe.

**Missed.** With keyframes 8.3 s apart, four joiners in ten find none young enough to play. In a growing crowd few neighbors hold the old one, so more than
that wait for the next, and half are told to retry. Only a shorter interval, or a second stream of keyframes, cures that.
