# The standby's rarer faults, and etcd's leader

**Problem.** After [the second audit](audit-2.md), one simulated schedule in 2,000 still broke a promise, and a takeover took up to 4.6 s when etcd's leader died with the origin.

All figures for 78883bc were taken before its rebase onto c8406bd, which changed the trackers.

## What the simulator found

`mixcast-lab failover`, with its checkers and faults unchanged. Each cause has a test in `tests/standby` that failed first.

| Seeds | Cause | Mend |
| --- | --- | --- |
| 303486 and the audit's seven | A server was fit when it stood. Its predecessor then published a backlog, and it acted without that. | Fitness is judged as the term begins. |
| Those too | That predecessor was deposed in mid-backlog, and input that only it had was lost. The first mend alone left this. | A server whose input has a gap replaces nobody whose copies still come. |
| 7320471 | A copy came before its offer and met a full disk, so nothing showed that it existed. | A copy counts as an offer. |
| 9102357 | A thawed partner said that its disk was empty, while copies waited in its socket. | What no server has is given up only after all have answered for 1 s. |
| 9102327 | Numbers that were handed over went on from another, further version of the stream, and so hid a gap. | They go on from their own. |
| 9034865 | Frames after a break were stored before the mark. | They wait for it. |
| 9041243 | A partner's uncopied tail was forgotten when that partner acted again. | The mark stays until both are level. |
| 9002741, 9014735 | A partner died just before the election, and came back with more than it had said. | A winner hears every running partner once more. |

| Code | First seed | Schedules | Broke |
| --- | --- | --- | --- |
| The first three mends | 9100000, 9000000 | 4,000, 50,000 | 2, 7 |
| All, 78883bc | 9200000 | 50,000 | **0** |
| The same | 9300000 | 250,000 | **10** |

None of the 300,000 lost a segment that had a disk, or had a number, term or moment twice. [The ten are traced below](#the-last-ten).

At 78883bc, 87 of the first audit's 88 stories held in each of three rounds, on 8-core VMs. The other is `old_viewer`, as before.

## The last ten

Checkers and faults are still unchanged, and each mend has a test that failed first.

| Seeds | Cause | Mend |
| --- | --- | --- |
| 9310082, 9410901 | A server knew that it was behind. Then etcd, or the partner that had said so, was wiped, and it forgot too. | It remembers, until all partners have answered for 1 s. |
| 9425515, 9531631 | A third server stored what followed a break unmarked, since offers from before the break showed it as level. | A copy from a marked archive always marks. |
| 9394793 | The first origin was cut off and replaced before its input began, and took its first segment for the event's. | It is marked unless etcd has just confirmed it. |
| 9315038, 9452505 | With etcd and its disk wiped, an origin named no predecessor, so the gap before it showed nowhere. | `export` calls that gap a hole. Our first form did so even where no frame was missing; an older test caught it. |
| 10337591, from the second try | A winner froze for 1.3 s and then acted on what etcd had said before. Only 2 s made it ask again. | Now 0.25 s does. |

The price is false alarms: a standby is marked for as long as the acting origin is and 2.5 s more, and a gap before an origin that knew nothing fails an export even if nothing was published in it.

| Code | First seed | Schedules | Broke |
| --- | --- | --- | --- |
| The first four mends, with the export's first form | 10000000 | 120,000 | 2 |
| The first four | 10200000 | 200,000 | 2 |
| All five | 11000000 | 60,000 | 1 |

**Seven seeds still break a check**, which there demands what no server can know. The checkers read every disk and etcd at the instant; a server learns by messages.

- 9431914, 10351800: all servers were empty and had said so. 40 and 20 ms before the winner acted, a stopped partner was given a backup.
- 9482530, 10061497, 10090048: etcd was wiped, and the partner was frozen or cut off. etcd got its knowledge back after the winning swap, at most 30 ms before the winner acted, with the answer already on its way.
- 9351480: some segments had left every disk, etcd had never heard of them, and whoever had was restarted. A backup brought them back to a stopped server while another was frozen.
  That one's export passed, and then was counted as short when its disk was swapped for a copy with the same segments.
- 11055098: a server was given a backup from before its partner published some older frames, and was cut off from that partner and from etcd. The checker owes it those frames because the backup has later ones.

A second reader found no checker, fault or older test changed, and saw all six new tests fail without the mends.

**Short drops** were outside the schedules, whose inputs never paused for under 1.1 s. Cut the link, drop one frame of the standby's input, and kill the origin. The standby's export lacked that frame, which
was published, and succeeded. A shorter limit on births would take every hiccup for a break. So at a steady frame rate, a timestamp that is over 1.5 frames after the one before is a break too.
The schedules now have pauses of any length. Looking only ahead of the splice left 22 of 18,000 short (from 31,000,000); looking at every frame, none of the same.
At first such a break also ended the input that counts for fitness. With an encoder that skips a frame every 2 s, a handover then paused for up to 1 s, and a standby
that had gone 3 s without copies never took over (simulated). So it only marks the archive.

The audit found a picture 0.2 s late after both servers had been down: the election took 1.35 s, and the next keyframe came 0.85 s later. After a gap of over 2 s, a keyframe may now be 500 ms old, not 100.

## etcd's leader

etcd replaces its leader after 1 to 2 s by default, and again as long if the vote splits. Calls made meanwhile hang, and an outage of 2 s makes a standby wait further.
A needless election costs us nothing, since the show goes on without etcd. So the guide and the lab give it 300 ms, which ends within the 500 ms that a standby waits anyway.
Our client is unchanged. We did not measure the default again, nor a leader that hangs instead of dying, which can cost one more call of 600 ms.

## 1,000 real processes

`mixcast-lab run scenarios/S.toml --viewers 1000 --seed N --out DIR` with 78883bc's programs, on a 32-core AMD EPYC VM. A run has three kills, three freezes and three cuts.
In `standby-etcd`, etcd's leader dies at each. *Waited* is how long the VM's cores waited for the host's. These are all runs, in order.

| Scenario | Seed | Waited | Longest pause | Promises |
| --- | --- | --- | --- | --- |
| standby | 9501 | 1,271 s | 43.8 s | **2 and 3 broke**; the lab called the machine the limit (packets 173 ms late) |
| standby-etcd | 9502 | 898 s | 3.11 s | **3 broke** 776 times; likewise (22 ms) |
| standby | 9503 | 261 s | 1.44 s | held |
| standby-etcd | 9504 | 22 s | 1.44 s | held |
| standby | 9505 | 8 s | 1.45 s | held |
| standby-etcd | 9506 | 14 s | 1.37 s | held |
| standby | 9507 | 27 s | 1.43 s | held |
| standby-etcd | 9508 | 72 s | 2.13 s | **1 was counted broken once** (below) |
| standby-etcd | 9508 again | 86 s | 2.21 s | held |
| standby | 9501 again | 15 s | 1.90 s | held |
| standby-etcd | 9502 again | 51 s | 1.47 s | held |

Outside the first two, no viewer missed a segment that was due, and four handovers skipped nothing, with pauses of at most 120 ms.

**Seed 9508 is not explained for certain.** 3.5 s after the origin was cut off, one viewer played a segment that the lab called unpublished. The lab then left out what a replaced origin
publishes over 0.5 s into its successor's time, as out of any viewer's reach, which it is not once the cut ends. The number fits that origin's term, but the logs were not kept,
and no viewer played such a segment in the last three runs.

A second reader made it happen: 30 real viewers for 75 s, and seven `origin_cut`s of 0.8 to 2.5 s. A lab from before the change counted 175 plays as never published. In a second run viewers played
such segments 49 times, each with its origin's `published` line, and the new check found bytes, order and skips right. The old check was wrong, since promise 1 asks only for that line. The new one is as strict,
after one mend: it missed an unreported skip that follows a viewer's first segment, if that was superseded. Neither asks that superseded numbers be reported as skipped.
The seven tests that moved to `marks_test.cpp` are unchanged, and the handover's clip is a harder one. The test of the wait for the mark passed without that wait, and now fails.

**The 583 MB** of an earlier run was most likely the lab's own memory: `vfork` returns just before the child has left it. A viewer that is told to leave in the instant of its start
was measured then, and died of a SIGTERM for which it had no handler yet. Tests show both, and both are mended. These runs read 12.0 to 12.8 MB.
