# Seats run out before upload

**Problem.** Once a shard plays 720p and 1080p, viewers ordered lanes 140 times a minute each, mostly because they had been evicted, while strong tabs had 8 of 25 places booked.
Counting evictions by cause showed that nine in ten were for want of a seat and not of upload, and that half of those hit the very order that had just been admitted.

All figures are simulated: one shard of the arena's audience with 130 viewers for 70 s, with its churn and a raid, on early forms of the deeper buffer and of the counted places.
A run's bitrate varies by about 150 kbit/s and its bad minutes by 2 points, so only the counts of orders are sure.

## The causes, and what each fix gains

Orders a viewer and minute, on one seed. Each row adds to the one before.

| | Orders after an eviction | Of all kinds |
| --- | --- | --- |
| Before, with quick probes | 64 | about 140 |
| A new host must beat some host's *best* place. It had to beat only the lowest, and was then the last host itself | 48 | |
| A leaf prefers a free place to displacing another | 31 | |
| It prefers a parent that it has, up to half of the link's window | 21 | |
| An evicted place gives no right to a further lane | | 58 |
| Receivers get the seats that suppliers really leave, and are crowded and not evicted when those become fewer | 7 | 50 |

On two other seeds, all of them together took orders from 140 to 52, repairs from 7.2 to 5.5%, bad minutes from 3.5 to 1.4%, and broken promises from 7 to 1. The bitrate stayed, since the shard sets it.
A viewer of 720p had 2.7 parents instead of 3.4. Since joiners enter in 720p it has 3.7 (4.0 without the two preferences), because a joiner has no slack yet and takes the soonest offers.

| Also tried | |
| --- | --- |
| A hard limit of two parents at 720p and four at 1080p | 2.5 parents, 44 orders. Too little for another rule |
| The preferences for joiners too | 37 to 42 orders instead of 47, and no gain in bitrate or bad minutes |
| Uplinks of under a stream give nothing | 42 orders instead of 47, and 3,090 kbit/s instead of 3,280 |
| Moving a lane in order to free a seat | 11 more moves a minute at 1080p, and no fewer evictions |
| Two more receivers for each rung, whatever the seats | As good as counting them, but it leaves none for repairs |
| The new price of a seat without a ladder too | Seats are seldom short there, and no gain was seen. One saved scenario (1 of 8 shuffles, against none) and one story each lost a viewer, so it is left out |

## Quick probes, and a tab's limit

What fibre and cable tabs offer, as a share of their line or of 20 Mbit/s. Eighty viewers join in 3 s.

| | After 8 s | 13 s | 25 s | Padding, MB |
| --- | --- | --- | --- | --- |
| Before | 0.34 / 0.35 | 0.61 / 0.73 | 0.81 / 0.92 | 15 |
| Looking for three times the top rung, not two | 0.37 / 0.39 | 0.66 / 0.80 | 0.89 / 0.97 | 45 |
| And padding whenever it is too idle to test its rate | 0.41 / 0.40 | 0.73 / 0.77 | 0.98 / 0.95 | 40 |
| And doubling until the first queue | 0.64 / 0.87 | 0.98 / 1.00 | 0.99 / 1.00 | 21 |

That last form doubled with every reading, and so a tab on 14 Mbit/s could be left believing in 20, untested. Now only a probe doubles, and tests the new rate at once.

Fibre tabs offered 35 to 45 Mbit/s, which takes more than a core. A limit of 30 gave 3,170 kbit/s and one of 20 gave 3,250, which is no difference. One of 14 gave 2,830, against 3,280. On a later form of the shard, 26 and 20 both gave 2,890.
Letting 10 kB instead of 4 wait for a window gained nothing either. Padding costs 1.5 to 3% of the played bytes in these short runs.

## An uplink that halves

A queue counted as the tab's own only if what got through was over 60% of what was proven. After a halving it never is, so a cable tab with 6.8 Mbit/s left still believed in 10.5 after 13 s, and all its lanes sat in its queue.
Now the delivery rate under a standing queue replaces the proof, if the tab is behind. It takes two samples in a row, since one may be a hiccup behind a keyframe. `RateRamp.FollowsALineThatHalves…` has the line's rate within a second, with buffers of 50 and 400 ms.
The older rule, by which a long queue wears the proof down, is still needed where a full buffer drops what no echo reports yet. It also cost a third of the rate at each hiccup, and now ignores a queue that drains.

In a shard whose uplinks all halve, most busy tabs were near their new line within 1.2 s. But the older rule then went on wearing, since the spans after a shrinking are short, and the median cable tab ended at 0.80 of its line.
It now rests for 2 s after a shrinking, and the median is 0.97. On that seed 2 of 130 viewers still break promise 3 instead of 4, and on another seed 1.
