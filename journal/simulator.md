# A simulator for ten billion packets

**Problem.** Finals at 200,000 viewers is about 10^10 packets (50.4 million at 1,000). Thirty minutes on 32 cores allow
5.7 µs a packet, protocol included, and 24 GiB allow 125 KB a viewer. A seed must give one result on any number of threads.

| Option | Why not, or why |
| --- | --- |
| One event queue, one thread | Twelve hours at 4.5 µs a packet. Not built. |
| Optimistic, with rollback | Every protocol object would have to be copied. Not built. |
| A queue of events for each thread, in windows | Each event would be for another host, with a cold cache. Not built. |
| **Windows as long as the shortest path, host by host** | No global queue. A host's packets of 10 ms are handled together. |

**What makes it repeat.** A host's inputs are sorted by arrival and sender, it has generators of its own, and tallies hold
only whole sums and extremes. Victims are picked, and publications shown to the checkers, between windows. Faults are
handed to their hosts with their exact times: ending a window at each would make windows of 0.1 ms while 200,000 join.

**A round waits for tasks, not for threads.** Four threads pinned to one core moved 8.2 million packets a second, against
8.9 million for one thread (`taskset -c 8 simulator_bench`, whose nodes do no work).

## Where the time goes

All on a 32-core AMD EPYC VM that was shared, with a load of 7 to 45: repeats differed by up to a factor of two, so
the variants in each table row ran side by side. Everything is simulated.

- The simulator alone (`simulator_bench`, one thread): 0.11 to 0.2 µs a packet at 1,000 viewers, 0.5 to 0.7 at 200,000.
- With the protocol, at ba58376 on 6 threads: finals at 1,000 viewers took 32 s, or 3.3 µs of CPU a packet. 20,000 viewers
  for 22 s took 4.5 µs a packet and 1.87 GiB, or 97 KB a viewer. The simulator and the checkers were about a seventh of that time.
- By proportion 200,000 viewers need 24 minutes on 32 idle cores, and 19 GiB. That is an estimate, not a run.

| Tried | CPU seconds, two runs (1,500 viewers for 20 s, 44f3673) | Kept |
| --- | --- | --- |
| glibc's allocator | 86.6, 88.9 | |
| ... with huge pages | 80.7, 93.9 | |
| mimalloc | 84.3, 77.4 | |
| ... with huge pages | 76.6, 78.4 | |
| ... and link-time optimization | 69.3, 66.4 | the optimization |
| jemalloc with huge pages | 73.8, 76.7 | yes; 15% more memory than glibc |

**Wrong guess:** that prefetching the next viewer's 7 KB would hide most cache misses. It saved 3% (77.0 s against 74.6,
means of three) and was dropped: what misses is what the viewer points to. Prefetching its machine, link and parcels was kept;
in single runs of the benchmark at 200,000 it gave 17 to 26%.

## Where it is not the real thing

- A host takes no time to think, and is polled after every datagram. The real loop reads a batch first.
- Paths shorter than 250 µs are stretched to that.
- Packets already in a buffer when a throttle begins or ends leave at the old rate (in both modes).
- Jitter keeps order for 16 groups of paths, not for each, so a very busy sender's jitter leans toward its limit (in both modes).
