# A standby origin

**Problem.** One machine's failure stopped the event until somebody restarted it. [docs/standby.md](../docs/standby.md) has the rules that follow.
Options without figures were only reasoned.

| When to take over | |
| --- | --- |
| When an etcd lease runs out | It takes seconds, and the keyframe is still to wait for. |
| Heartbeats written to etcd | An election inside etcd would look like the origin's death. |
| **Heartbeats between the partners set off a compare-and-swap** | A wrong guess costs one takeover. A lease (since replaced by [renewals](fit-servers.md)) only stopped two that cannot hear each other from taking turns. |

| Numbers that a cut-off origin never shares | |
| --- | --- |
| Begin at the clock, as after a restart | A predecessor that had run for 10 s reaches those numbers in five minutes. |
| Stop at the clock's reading of the last word from etcd | Losing etcd just after an election would stop the show. |
| Step the event clock forward | Every viewer's clock jumps, and wall clocks no longer vouch for it. |
| **Each term leads the clock by 10⁸ more** | The beacon carries the term. |

**Where to resume.** Pushing all from the splice on would lose no frame, but the standby cannot know what left its predecessor last, and viewers would see
frames twice. So after a failure it waits for a keyframe, which is most of the pause.

## Measured

`mixcast-lab run scenarios/standby.toml --viewers 100 --seed N --out DIR`: real processes under the finals' churn, three etcd members, a keyframe each
second, on a 32-core VM with a load average near 60. Without `--viewers` it runs 1,000, which has not been measured. The *pause* is a viewer's longest
time between two played segments. It depends mostly on where the next keyframe falls, which is the same on every seed.

| Commit, seeds | Faults | Pause of the worst viewer | Promises |
| --- | --- | --- | --- |
| f2a2fb9; 4, 5, 7, and 6 at a delay of 1,800 ms | 12 kills | 0.67 to 1.34 s | all held |
| | 12 freezes | 0.54 to 1.24 s, once 2.22 s | |
| | 12 cuts | 0.43 to 1.43 s | |
| | 4 handovers | 0.07 to 0.27 s, nothing skipped | |
| fad09a1; 11 | 3 of each, 1 handover | 0.43 to 1.34 s | all held |
| fad09a1; 3 and 8 of `standby-etcd.toml`, where etcd's leader dies too | 18 | 1.6 to 2.5 s, but once 3.1 and once 3.7 s | 3 broke |

In the last row, seed 3 broke promise 3 for 21 viewers, by the takeovers that outlasted the excused 3 s. Seed 8 broke it for one viewer, which lost
3.6 s after a fault of its own; the cause is not known. In every run both archives held all that was published, and exported the source byte for byte.

## What went wrong

- **A handover that broke before it made** left the roots four round trips to move. With 60 viewers the p99 rose to 1,850 ms for seconds. Now the old origin pushes
  its successor's segments meanwhile, packet for packet the same, and it stayed under 920 ms.
- **The first segments left as backlog,** since they were published before the roots came, and trickled out over 3 s. The longest pause did not show it: viewers
  stalled many times, and their delay grew. Over ten kills the median play age was 3,180 ms. Sent as live packets, it was 633 ms.
- **Pauses of 7 to 8 s when a frozen origin thawed** before etcd had a leader again. It pushed its backlog to roots that had gone, and viewers waited for those
  segments to the deadline. We first blamed the successor, and had it wait for its roots after a slow election. That mended nothing and added about half a second,
  so it went. An origin that thaws now starts afresh at a keyframe.
- **A partner got a segment before its `published` line was written,** so a kill could leave one that nobody had announced. That is our reading of one broken
  check of continuity; it has not come back since the order was changed.
