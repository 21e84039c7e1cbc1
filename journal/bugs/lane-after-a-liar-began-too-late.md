# After a liar, a lane began too late

**How it showed.** `Hostile.TheOriginReplacesReceiversThatPassNothingOn` failed after a change that only made reports to the trackers longer. One joiner missed 16 segments.

**Cause.** It had ordered a lane from a liar, and shunned it 350 ms later. Its next order left out the segments that were already in repair, half a second of them, and those repairs were refused.

**Fix.** Where many neighbors have met a cheat, an order for a lane that has lost its supplier covers the segments in repair too. That holds only in step: with its own delay a viewer has time to order the repairs again, and there the rule tipped `hard/open/seed-2618`.

**The gain is not proven.** Over eight shuffles of that story's first 20 s, 19 segments were missed in place of 34, and nearly all of the difference is the run that had failed (simulated). The story is marginal either way.
A larger sample should decide whether the rule stays.
