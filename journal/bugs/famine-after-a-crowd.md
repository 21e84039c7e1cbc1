# The trackers saw a famine after a crowd had got in

**Showed.** `Succession.NoSegmentIsLostWhenEveryRootCrashesAtOnce` missed 9 segments, and `…LeavesAtOnce` 434 (simulated). The origin [believed no successor](../large-audiences.md#a-famine-that-was-none).

**Cause.** The sum of those who starve at the origin fades by a factor of e in each period. A crowd of 300 took it to 66, so it stayed over the threshold of 3 for 6 s after the last had got in.
By then the crowd no longer counted as growing. One lane's reach had dipped, and stood at 67% of the audience. So all conditions of a famine held for a moment, while nobody starved.

**Fix.** A famine also needs a statement of the origin, within the last period, that counts somebody as starving.

**Test.** `Accounts.ACrowdThatStarvedSomePeriodsAgoIsNoFamine`. Both stories pass on shuffles 0 to 4. Before, only shuffle 0 had the famine, and only it failed.

**Cost.** None was seen: `gang-third.toml` breaks a promise on 1 of 32 shuffles, which is its known rate.
