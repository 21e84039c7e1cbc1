# The event loop

**Problem.** A viewer sleeps and wakes about 350 times a second, to forward one packet each time. It should use under
1% of a core. An origin should fill 1 Gbit/s on two. All figures are from a 32-core AMD EPYC VM that was shared, and
its load moved them more than most of the choices below.

## How to wait

A throwaway program: 40 processes, ten for each way, each echoing 350 datagrams a second beside a 10 ms timer.
Share of a core for each, in three runs, on a lightly loaded machine:

| | % of a core |
| --- | --- |
| **`ppoll`** | 2.12, 2.00, 1.90 |
| `epoll_pwait2` | 2.09, 1.98, 1.89 |
| `epoll` and a `timerfd` that is set only when it changes | 2.03, 1.92, 1.89 |
| Asio | 2.33, 2.17, 2.10 |

We had guessed a few microseconds a wakeup. It is about 45 on this VM, however one waits. Asio costs a tenth more.
`epoll` saves up to 5%, but cannot watch a regular file, which stdin and stdout may be. So the loop is `ppoll`,
`recvmmsg` and `sendmmsg`.

## Waking less often

A viewer could rest after each turn and let packets gather. In a run of 60 real viewers at a load of 37, they switched
among three rests each second:

| Rest | Turns a second | % of a core |
| --- | --- | --- |
| **none** | 352 | 2.89 |
| 2 ms | 293, and a wakeup to end each rest | 3.06 |
| 5 ms | 184 | 2.40 |

A sixth of the CPU did not seem worth up to 5 ms at every hop, until 1,000 viewers filled the machine: see [cpu.md](cpu.md).
**The goal of 1% is missed on this machine**:
runs gave 2.6 and 2.8%, in 7 MB. Of that, `perf` puts 48% in the kernel, 21% in libsodium and 19% in our own code.

## A gigabit origin

`build/bench/origin_bench`: a real origin that syncs its archive, and 2,200 receivers with one lane each, who ask for
1,005 Mbit/s. The origin is told that it has 1.4 Gbit/s, since it books only a part of its uplink. The load was 23 to 41.

| | Mbit/s that arrived | Cores | Packet age p99, ms |
| --- | --- | --- | --- |
| One thread, pinned to two cores | 845, 876 | 0.94, 1.01 | 437, 436 |
| A second thread sends, pinned | 1,005, 1,005, 913 | 1.23, 1.23, 1.11 | 112, 112, 460 |
| **A second thread sends, not pinned** | 1,005, 1,004, 1,005 | 1.21, 1.16, 1.26 | 110, 169, 109 |

One thread spent 54% of its time in `sendmmsg`. The run at 913 fell behind with CPU to spare, probably because other
work had its two cores. It is one sending thread, not several, because a receiver takes reordering for loss. An origin
under 250 Mbit/s sends by itself and saves the hand-over.

Sharing that code with the tracker first made the tracker worse: at 20,000 joiners a second its p99 was higher in three
of four alternating pairs (77, 3, 76, 69 ms against 18, 29, 46, 55). With three threads instead of four, and a loop that helps
when they are behind instead of waiting, it was level again (67, 5, 2 against 72, 3, 4).

## Order within a turn

Read, then timers, then send. After a pause, a timer that fired first would give up on a neighbor whose answer is
already in the socket. A timer waits at most 10 ms for the socket to empty, so a flood cannot starve it.
