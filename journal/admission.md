# Admission, and a tracker's load

**Problem.** One tracker must admit 20,000 joiners a second, introductions included, answer 99% within 50 ms, and never
go silent. At most 1% of joiners may be refused while 200,000 arrive in 20 s. At 1,000 viewers it has 2.5 Mbit/s.

**Pacing by the audience's size** was rejected on paper: any rule like "double each second" refuses most of the first
seconds of that ramp. The limit is flat, 25,000 a second, and only proven addresses use it up. Viewers that already have
the stream are exempt, so a restarted tracker refills at once.

**Introductions** wait for the cookie's echo. Sending them on the first, padded request would save a round trip, but lets
a forged address draw punches from ten viewers. The first answer therefore names only open hosts, which can be dialed at once.

**Uplink.** Members that ask again share a budget of 100 kB/s or 50 B/s each. As it runs out, batches halve and the gap
between requests grows from 0.3 to 4.8 s. Simulated in `tests/tracker`, two trackers: a quiet viewer among 200 costs them
87 B/s together, and 1,000 starved viewers, all behind NAT, cost each 1.3 Mbit/s. 90% of open hosts found out that they
were, and no other host thought so.

**The core.** I expected the tables to be the cost. It was the kernel: 3.3 µs a datagram, and 14 datagrams a joiner.
`build/bench/tracker_bench` runs real clients on loopback, all seeming to be behind NAT. These are 200,000 joiners at
20,000 a second, on a 32-core AMD EPYC VM that other jobs shared (load 30 to 60, but 12 in the first row). Times are
from a joiner's start to its first candidates or retry-later. Here that is two round trips, the clients' own delays included.

| Version | p99, ms | Told to retry | Introductions a joiner |
| --- | --- | --- | --- |
| One thread, no shedding | 1,507 | 88%, by their own timeout: **it went silent** | |
| Shed by lag: fewer introductions, then refusals (`load.h`) | 101, 73 | 50%, 11% | 3.1 |
| ... and three threads that send, with 4 client threads | 117, 4.6 | 0.04%, 0 | 9.5, 10 |
| **The same, with 8 client threads (62d8e2e)** | **7.0, 21, 35** | **0** | 10, 9.9, 9.6 |

It then held 200,000 viewers in 55 MiB, on about 2.1 cores. The run at 117 ms missed the goal, at a load of 55.

At 40,000 joiners a second it refused 27 to 28% with waits of 500 to 4,999 ms, and every joiner got an answer: p99 35, 204
and 369 ms, the slowest 683 ms.
