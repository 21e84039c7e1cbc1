# Slack for pages and edges

**The problem.** Browsers and phones broke promise 3 when they joined on a modest line, when an edge died in a crowd, and in their own outages. The promise outranks the bitrate, so each fix takes slack.
Each has its file in [bugs](bugs/README.md). This entry has the totals.

All runs are simulated, on seeds that no fix was tuned on. "Before" is 5eda0ee1. "After" is 2c019deb, whose checker can also fail promise 4.

| Run | Before | After | Cost |
| --- | --- | --- | --- |
| `sweep --edges`, seeds 76001 to 76030, up to 80 viewers | 46 violations in 9 events | 6 in 3 | 1,123 to 1,070 kbit/s |
| An edge dies in a crowd of phones, 8 seeds | 38 violations | 0 | 1,094 to 758 kbit/s |
| A full edge, 24 seeds | 14 runs drop a viewer | 3 | It serves 6% fewer |
| The arena of 500, seeds 75001 and 75002 | 4 violations, 2.3% bad minutes | 3, and 1.0% | 2,026 to 1,594 kbit/s; servers send 44% in place of 39% |

**The arena shows no clear gain** for a fifth of its bitrate. Two seeds are too few to tell.

**What went wrong.** The retest in Chromium found two faults that the simulator had not. A page whose mesh was heard but never carried stayed in the lowest rung for good, which is mended.
A page that had given up the mesh did not return to it when its edges failed. It now does within 11 to 15 s, where 45bcb271 took 7 s, and it stays black if its site has failed too.

**Not landed.** Keeping the origin's links when a ladder begins took the missed segments from about 11% to 3.2% in one run, which still breaks the promise. The patch is `unlanded/origin-keeps-links-into-a-ladder.patch`. [Another fix](bugs/ladder-restart-dropped-links.md) mended it.
