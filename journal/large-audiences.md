# Why the decode p99 doubled at 200,000 viewers

All figures are simulated.

**Problem.** At 2f768ab7, `finals.toml` with 200,000 viewers had a decode p99 of 678 ms, and with 1,000 of 315. At ced8d94 it had been 373.

**Wrong guess: deeper trees.** The origin's uplink grows with the audience, so from 2,000 viewers on every root has the same 670 viewers below it.
With 80,000 (seed 70741, b2691eab) the p50 was 212 ms and the p99 322, so nothing grows with the logarithm either.

## The cause

What does grow is the time between a viewer's statements to the trackers: 2 s, and 40 µs for each viewer. That is 5.2 s with 80,000, and 10 s with 200,000.
A new root is believed for a trial of 3.5 s, and after that only while those statements say that it spreads its lane. The trial was stretched for browsers, but not for a large audience.
So an honest root failed before its witnesses had spoken, any relay displaced it, and its successor failed in turn.

The origin's trace of the run with 80,000 has 11,289 failed trials for 13,387 granted slots, at a period that still did no visible harm.
To test the guess without 45 GB, we gave 500 viewers the period of 200,000 (70 s, a fifth crash each minute):

| Period | Trial | Failed trials | Decode p99 (p99.9), ms | Play p50, ms |
| --- | --- | --- | --- | --- |
| 2 s | 3.5 s | | 319 (421) | 532 |
| 10 s, two seeds | 3.5 s | 276 and 374 | 551 ± 25 (750) | 1,194 |
| 10 s | **17.5 s** | 8 | 366 (459) | 580 |

**Decision.** A trial lasts 1.75 periods, whatever makes them long. That removed the rule for browsers.
It costs this: with 200,000 viewers a boaster keeps one of 1,800 slots for 17.5 s, once in two minutes. Before, the origin could not tell it from an honest root at all.

The 47 ms that are left are not traced. In this test the long period also holds in the event's first seconds, which it never does in a real one.

**At full size** (seed 70741, 3c743c07) every promise held, and nobody missed a segment. The decode p99 was 325 ms and the play p50 400, where 2f768ab7 had 678 and 798.
Overhead was 10.4%, 0.11% of minutes were bad, and nobody had over 19 neighbors. The run took 42 minutes on 32 cores, 1,230 minutes of CPU and 38 GiB.

## A famine that was none

At 5ab5a701, `Succession.NoSegmentIsLostWhenEveryRootCrashesAtOnce` misses 9 segments on its seed, and none on three others. It had passed just before other changes of the mesh were merged.
All six backups take over within 200 ms. But their bids count as 20, and the origin's trace has `trial.failed` with `famine` for every candidate from then on. So each successor is displaced in turn, for 2 s.
No host is hostile there, and the famine was declared by 9 s, five before the crash. It is [mended](bugs/famine-after-a-crowd.md).

## The simulator's memory and time

jemalloc's profile of 400 viewers, after bodies were shared:

| kB a viewer | | |
| --- | --- | --- |
| Held segments | 32 | It was 70. All viewers on a thread now share one copy of each body, and one check of its signature |
| `PerNeighbor`'s tables for 51 links | 28 | They are now allocated eight links at a time |
| The memory of sent packets | 20 | Entries of 24 bytes would save 13. That was written, and dropped when the queue was rewritten beside it |
| The guards' and the links' tables | 24 | They could be allocated like `PerNeighbor` |
| Open neighbors | 14 | |
| The viewer and its swarm | 15 | |

25 GB for 200,000 allow about 110 in all, and about 155 are left. **The time did not change**: the profile is flat, with no function over 8%, and each is waiting for memory.
80,000 viewers took 521 minutes of CPU for 3.2 billion packets, or 9.7 µs each, where 200 viewers take 5 to 8 on a busy machine. Twenty minutes for 200,000 would need 4.8.

**Next.** Nothing more was done for either, and both aims are missed. 80,000 viewers later took 18 GB, or 225 kB each, so first profile a large run: the table above explains only two thirds of that.
By their sizes, lazy tables for guards and links and smaller entries for sent packets would save about 20 kB, which is far from enough.
