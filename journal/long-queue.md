# Stepping down behind a long queue

All figures are simulated.

**Problem.** In the arena, 17 to 27 of 4,000 viewers break promise 3, many of them when a downlink narrows.
The *narrowing runs* show that in half a core-minute each: the arena's audience with 60 viewers at one edge of 180 Mbit/s, for 62 s, and 70% of the downlinks fall to 1,500 kbit/s.

## Causes

We read the traces of ten viewers who broke the promise. Seven were probing a higher rung when the line fell, and three watched 720p or more.
The line's buffer then holds 2 to 3.5 s, and every answer waits behind that.

| Cause | Rule now |
| --- | --- |
| 480p nearly fits the line, so the viewer stayed for an orderly cut-over. The queue never drained, and it jumped 4 to 8 s later | With over 600 ms of queue it leaves at once, unless that skips over 2.1 s |
| It then fetched a switch point that expired before it came. Its lanes paused for those repairs, so it lost the next keyframe too | A switch point that is 3.3 s old and missing gives way to the newest known |
| Packets of the rung that it had left read as 1,750 to 2,800 kbit/s, so it took its step back. The simulator guesses their size, so a real viewer probably suffers less | A window with such packets cannot raise the reading |
| Once the old rung's keyframes had expired, its guess of the next switch point passed over two | It never waits beyond one that the new rung has shown |

## Results

| Seeds 9301 to 9320, which were not traced | Broke promise 3 | Bad minutes | kbit/s |
| --- | --- | --- | --- |
| Before | 21 | 9.2% | 1,598 |
| The first three rules, not measured apart | 5 | 6.7% | 1,578 |
| All four | 3 | 7.1% | 1,581 |

A lone viewer whose line falls during a probe broke the promise at 13 of 26 moments, and now does at 8. `narrow-downlinks.toml` with four rungs held on 38 of 40 seeds, before and after.

**The short arena does not show the gain.** With 1,000 viewers for 105 s, on seeds 9111 to 9113, bad minutes fell from 2.8, 2.7 and 2.0% to 1.7, 2.0 and 1.6%. But 8, 3 and 3 viewers broke promise 3, against 4, 1 and 2.
The later build also has the same day's changes to the edge. Only four of those 14 began with a narrowing, and they were not traced. We suspected that the first rule skips on lines that are always slow.
Ten runs with many such lines and no narrowing broke 9 viewers, against 10 before, and 9 without that rule. Without it, 20 narrowing runs broke 9. The arena of 4,000 was not run with these rules alone.

## What remains

- **The page opens its HTTP stream on the full line**, at a higher rung than its viewer has chosen, and the two starve each other. The story test first had this case too, and it still fails. It is kept as `scenarios/hard/open/long-queue.toml`.
  Taking the newest keyframe from every advert, and not only the first, halved its loss in one form of it and raised the loss at two other moments. That was not kept.
- **A joiner on a line of under 3.5 Mbit/s.** Its viewer plays 0.7 s behind while its page plays 2 s behind. So the viewer gives a cut-over up after 1.7 s and skips, though the page could have waited. Two traces showed this.
- An edge's death during a crowd was not worked on.
