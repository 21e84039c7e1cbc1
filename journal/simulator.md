# A simulator for ten billion packets

**Problem.** Finals at 200,000 viewers is about 10^10 packets (50.4 million at 1,000). Thirty minutes on 32 cores allow
5.7 µs a packet, protocol included, and 24 GiB allow 125 KB a viewer. A seed must give one result on any number of threads.

| Option | Why not, or why |
| --- | --- |
| One event queue, one thread | Twelve hours at 4.5 µs a packet. Not built. |
| Optimistic, with rollback | Every protocol object would have to be copied. Not built. |
| A queue of events for each thread, in windows | Each event would be for another host, with a cold cache. Not built. |
| Windows as long as the shortest path, host by host | No global queue. A host's packets of 10 ms are handled together. The first version. |
| **The same, widened by each host's own access delay on both sides** | About 22 ms at a time, and just as safe: see `lab/sim/rota.h`. Rounds are 5 ms apart. |

**What makes it repeat.** A host's inputs are sorted by arrival and sender, it has generators of its own, and tallies hold
only whole sums and extremes. Victims are picked, and publications shown to the checkers, between rounds. Faults are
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

## Waiting for memory

At b56abfd a packet cost 1.5 µs with 40 viewers and 5.5 µs with 8,000, so most of the time went into bringing viewers back
into the cache. Now they come back less than half as often, and each lists what it will need (`HotMemory`), which is fetched
while the host before it runs.

`finals.toml` with `duration_s = 30`, `--viewers 10000 --threads 6`, old and new alternately. The machine was shared, at a load of 31 to 43:

| Commit | CPU seconds (user) | Wall seconds | Packets | Memory |
| --- | --- | --- | --- | --- |
| b56abfd | 348, 362, 388 | 71, 77, 94 | 62.6 million | 0.90 GiB |
| 8a55489 | 211, 230, 226 | 64, 74, 71 | 63.4 million | 0.92 GiB |

That is 1.6 times less CPU, 3.5 µs a packet, and misses the aim of 2. The protocol also changed between the two commits.
The wall time gained little: there are twice as many rounds, and each waits for any thread that loses its core in
the middle of a task. **Give a run no more threads than there are idle cores.** 2a7a9b6 then took 8 KB off a viewer.

Every step below left `report.json` as it was, but for its timings, in the scenarios that it was timed on. One binary's CPU time moved by a
factor of two from minute to minute, so all but the first two rows compare runs that took turns on one core, once or twice.

| Step | Gain in CPU time | Kept |
| --- | --- | --- |
| Wider windows, and prefetching what a viewer points to | 180 s to 97 s (8,000 viewers, one run each) | yes |
| The origin finds a receiver by its tag, not by a search | its worst second of a join storm: 1.8 s to 0.6 s | yes |
| A list made while the host is warm, in place of following cold pointers | 2 to 4% | yes |
| An empty poll copies nothing; parcels are prefetched | 4% | yes |
| A lane's needs worked out once for a plan | 2% | yes |
| Prefetching in portions of 1 KB; or only into the second cache | 2%; none | no |
| `-O3`; `-fno-tree-vectorize` | 3%; none | no |
| Profile-guided optimization, trained on finals with 150 viewers | 9% | no: it builds everything twice |

What is left is flat: prefetching is a sixth of the time, and no function of the protocol more than 4%.

## Where it is not the real thing

- A host takes no time to think, and is polled after every datagram. The real loop reads a batch first.
- Whoever picks a fault's victim, or writes a dump, sees hosts up to 45 ms in the past.
- Paths shorter than 250 µs are stretched to that.
- Packets already in a buffer when a throttle begins or ends leave at the old rate (in both modes).
- Jitter keeps order for 16 groups of paths, not for each, so a very busy sender's jitter leans toward its limit (in both modes).

## The list of hot memory belongs to the lab

Eleven classes of the product had a `list_hot` that only the simulator called. `finals.toml` without its events, 24 s, `--viewers 10000
--threads 1 --delay-ms 1800`, all three at once, twice, on a machine at a load of about 30, just before a670c2c:

| Who lists | CPU seconds (user) |
| --- | --- |
| Each class itself | 106, 109 |
| Nobody | 156, 153 |
| **The lab, from what a viewer shows anyway** (`lab/sim/hot_viewer.h`) | 116, 125 |

Deleting it would have cost 44%, and moving it costs 12%.
