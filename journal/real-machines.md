# Real machines

**Problem.** One machine cannot show that the origin syncs, and all its hosts share a kernel and a clock.

## The tool

[`mixcast-lab host` and `judge`](../docs/lab.md#real-machines). Two choices in them:

- **Time.** A start time agreed by wall clocks fails just when the test gets interesting: a recorder that restarts on a
  machine whose clock was set back. So one recorder keeps the time. The others were set to within 0.5 ms of it, and then
  drifted by up to 8 ms in 200 s. The checkers allow twice the largest difference seen.
- **Faults.** A list of faults with their times would be written by hand, and be wrong by however long each took. The
  records tell instead. A partition ordered for 15.0 s was read as 14.98 to 15.18 s, and no cut was read where none was made.

## The machines

23 AMD EPYC VMs in three sites, with an MTU of 1,500: the origin (2 cores, 10 Mbit/s, ext4 with a journal), two trackers
(1 core each), and 10, 6 and 4 machines of 4 cores with about 15 viewers each. Round trips were 70, 110 and 150 ms between
sites and 20 ms inside one, with 2 ms of jitter. The viewers' machines lost 0.5% of what they sent, and were 30 to 40% busy.
The links were tunnels with that delay added, and such VMs vary in speed. Each viewer's upload was held to 1 to 8 Mbit/s.

**This is kinder than `finals.toml`**: no access delay, no NAT, no limit on download, and neither delay nor loss between
the viewers of one machine. Do not compare the ages with those of `mixcast-lab run`. Neighbors were not counted.

```
mixcast-lab host scenarios/machines.toml --seed N --delay-ms D --me IP --out RECORD --channel ID --key FILE --data DIR \
    --origin IP --trackers IP,IP --region IP,... --region IP,... --region IP,... --shape DEVICE
mixcast-lab judge scenarios/machines.toml RECORD... --seed N --delay-ms D --out DIR
```

## 300 viewers, 200 s, everything going wrong

Viewers crash, pause, leave and join throughout. Besides:

| Second | Fault |
| --- | --- |
| 31, 36 | The wall clocks of one site jump 45 s forward, and of another 120 s back. |
| 46 to 50 | The origin loses power, and with it all that was not synced. |
| 66 to 81 | The farthest site, a fifth of the audience, is cut off. |
| 91 | The second tracker's machine is destroyed. |
| 101 | The origin's clock jumps an hour back. |
| 106 to 126 | Its disk manages 50 operations a second. |
| 126 to 130 | It loses power again, and restarts with one tracker and that clock. |
| 151 | A machine of viewers loses power. |
| 161 | The remaining tracker's clock jumps 10 minutes forward. |

| Commit, seed, delay | Promises | Decode p50, p99 | Missed, of due | Worst stretch | Start p50, p99, max | Told to retry | Published, all archived |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b5c8d83, 1, 1,500 | held | 117, 770 | 182 of 1,409,287 | 99.49% | 1,909, 4,847, 7,392 | 1.0% | 5,737 |
| 3f8e95c, 2, 1,800 | held | 125, 482 | 1 of 1,419,527 | 99.92% | 1,942, 3,935, 7,032 | 1.5% | 5,740 |
| fb059be, 1, 1,500 | held | 122, 495 | 33 of 1,407,147 | 99.87% | 1,835, 3,622, 6,738 | 1.0% | 5,710 |
| 3f75ca2, 1, 1,800 | held | 120, 488 | 0 of 1,400,852 | 100% | 1,928, 5,136, 7,693 | 0.8% | 5,665 |
| 3f75ca2, 2, 1,800 | held | 120, 475 | 0 of 1,410,192 | 100% | 1,912, 3,929, 7,025 | 1.0% | 5,673 |
| 554a08f, 1, 1,800 | held | 115, 463 | 0 of 1,397,319 | 100% | 1,890, 5,145, 7,701 | 0.8% | 5,660 |
| 554a08f, 2, 1,800 | held | 118, 450 | 0 of 1,406,424 | 100% | 1,935, 5,147, 7,686 | 1.3% | 5,657 |
| **ced8d94**, 1, 1,800 | held | 118, 444 | 0 of 1,389,427 | 100% | 1,922, 6,153, 8,698 | 1.3% | 5,648 |

Times are in ms. In a typical second the 99th percentile was about 230; the slow disk sets the figure for the run.
The weakest moment is a site's return: 60 viewers want suppliers at once, and what is born in the next second takes up to 1.35 s
at the 99th percentile. Before 3f75ca2 it took 1.5 s or was missed; two of those runs also had a shorter delay.

At 3f75ca2 the origin was started up to 0.5 s later, just after a keyframe, and so published less. The start's p99 is set by the few who
join as the origin goes down or while it is: one more of them made it 5.1 s on seed 1. Overhead was 11.7% by the hosts' own count.

The round at 554a08f repeated the three runs of 3f75ca2 on fresh machines, once each, with the commands above. In these two, every fault
that the records show came within 0.5 s of its time then. The clock error was under 15 ms, and overhead 11.5 and 11.6%. Three things went worse:

- The worst stretch's p99 rose from 997 to 1,051 ms on seed 1, and from 1,164 to 1,372 on seed 2. All four begin at the site's return.
- On seed 2 the start's p99 rose from 3.9 to 5.1 s. The second power cut came 0.3 s sooner, and caught one more joiner before its first picture.
- On seed 2, five joiners of 390 were told to retry instead of four. Outside the origin's outages that is 0.8%, against a limit of 1%.

**The final code, ced8d94**, ran seed 1 once, on fresh machines. The worst stretch's p99 was 1,028 ms. Starts went worse: the six who joined around the origin's
outages each took 1 s longer, and five joiners were told to retry instead of three (0.3% outside the outages, as before). The origin was restarted 0.6 and 0.8 s
later than at 554a08f: 0.04 s before a keyframe, and just after one. The second explains its lost second. The first probably does, but one run cannot rule out the code.

With no faults and no churn, 300 viewers missed nothing in 60 s: decode p50 115 and p99 247 ms, start p99 2,619 ms,
overhead 10.4% by their own count (fb059be, delay 1,800).

## The origin restarts with no tracker

The same machines, 300 viewers, no churn, 90 s. Both trackers are killed from 30 to 75 s. The origin loses power from 40 to 44 s and
from 55 to 59 s, and keeps its disk. The judge does not know of the trackers' outage, so it excuses nothing for it.

Every promise held (3f75ca2, seed 1, delay 1,800). Both times the origin published from the next keyframe on, 0.5 s after its start.
None of 521,940 segments was missed, and all 2,434 were archived. But the mesh is slower to find the origin again: a second after
its start it had 2 or 3 neighbors, against 58 with a tracker in the run above. The 99th percentile was 1,420 and 1,020 ms in the first
second that counts, against 200 to 230, and took 4 s to settle. For the whole run it was 874.

At 554a08f every promise held again, and the origin is found sooner. It had 21 and 29 neighbors a second after its start, the first second
that counts had a p99 of 450 and 550 ms, and the whole run 399. None of 504,210 segments was missed, and all 2,384 were archived.
Both power cuts came 0.8 s early, so the origin was down for 5 s instead of 4.

## Smaller runs

On six machines, with one for each site's viewers, at a delay of 1,500 ms.

A first trial of 30 viewers, with a power cut, a partition, a clock jump and a slow disk, missed nothing.

**Can the power cut fail?** Yes. With `fsync` and `fdatasync` replaced by stubs, a cut at 10 s lost 294 published
segments, and the judge said so (b5c8d83).

**Many viewers behind one address.** A host keeps at most 8 links to an address, and a tracker offers 8 viewers of it. 150
viewers on just three addresses, for 60 s, missed nothing: decode p99 322 ms, start p99 3,849 ms (b5c8d83). The origin too
can then reach only 24 viewers, which 10 Mbit/s never needs. A large uplink would be left idle.

**A slower disk broke promise 3.** 30 viewers, 60 s, the disk slow from 20 to 40 s. At 20 operations a second a sync took
500 ms. A frame waits for up to two, and then half a second of stream leaves at once. The cure was to
[write zeros ahead](archive.md), and it has a price.

| Disk | Archive | Viewers under 99% | Missed, of about 47,000 | Decode p99 |
| --- | --- | --- | --- | --- |
| 20 a second | appends (b5c8d83) | **25** | 893 | 6,000 |
| 20 a second | appends (c39010f) | **6** | 259 | 1,576 |
| 20 a second | zeros (c39010f and that change) | 0 | 9 | 1,172 |
| 20 a second | zeros (fb059be) | 0 | 2 | 1,182 |
| 1 MiB/s | appends (c39010f) | 0 | 0 | 427 |
| 1 MiB/s | zeros (c39010f and that change) | 0 | 4 | 995 |

Some disk will always be too slow: nothing may leave before it is synced, so the delay must cover two syncs and the mesh.

**Three wrong clocks stopped a new event.** We found this by accident, in three runs that followed the big one with the
origin still an hour behind and a tracker 10 minutes ahead. With an empty disk and fresh trackers the origin
[needed two wall clocks that agree](numbering.md). It published nothing and said why, and viewers were told to retry. That
broke promises 1 and 3: the origin could not tell it from a restart in which a guess would reuse numbers. Now `keygen` marks a key as
never used, and with that mark one clock is enough. Only `tests/tracker/numbering_test.cpp` shows that; it was not tried again on these machines.
A key that was copied to the origin still waits.
