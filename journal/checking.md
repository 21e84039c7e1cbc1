# Judging a run, and carrying real processes

All figures are from a 32-core AMD EPYC VM that other builds were using at the same time.

## Checkers judge a stream

A record of 200,000 viewers and 4,500 segments has 900 million cells. Even at two bytes a cell that is 1.8 GB, and a list
of events ten times more. But whether a segment is due is known when it is 6 s old, so a viewer needs only its last 6 s,
and the slowest 1% of its present stretch for `safe_delay_ms`. All else goes into histograms, one set for each thread,
which hold whole numbers and so merge to the same result in any order.

Measured with 5,000 flawless viewers and 4,500 segments on one thread: 3.3 KB a viewer, and 171 ns for a segment's two events.

Real processes use the same checkers, but after the run: two threads read the origin's and a viewer's pipes, so a
`decoded` line can be read before its `published` line.

## The forwarder's cost is waking the receiver

The first estimate was 150 viewers a thread. It was wrong.

| Load | Forwarder | Unread + late, p99 | Dropped |
| --- | --- | --- | --- |
| 1,000 stand-in viewers, about 500,000 packets/s | 8 threads; the receiving thread frees the sender's buffer | over 1,000 ms | 347,939 |
| the same | 16 threads; packets are copied across | 9.6 ms | 0 |
| `quick.toml`, 100 viewers | 1 thread | 372 ms | 0 |
| its first 16 s | 4 threads | 0.8 ms | 0 |

In the first row `perf` showed a tenth of the time in futex calls, mostly for the allocator's locks. In the last, 46% went to
waking the receiving process from inside `write()`, and 13% to the polling sleep. In the second the lab used about 11 cores, and
the viewers were starved by it and by the builds; the lab said so. It now takes a thread for each 40 viewers, up to half of the cores,
and polls every 500 µs instead of 120 (250 when these figures were taken).

No probe packets are needed to see how long packets lie unread: none can be older than the last time its device was empty.

## Wall clocks

Time namespaces shift only the monotonic clocks, so `clock_skew_s` preloads libfaketime. That does not shift the kernel's
stamps on datagrams, which is why the host compares those with the raw system call.

## Shaping 1,000 processes without netem

Tried, and it works. In one network namespace each host binds 10.1.x.y and is seen by others as 10.2.x.y, which routes into
TUN devices. A forwarder rewrites both addresses and applies the links and NATs. With stand-ins that did no coding or
cryptography, 455,000 packets a second cost 6 cores in the forwarder and 10 in the processes, or 2.8 and 5.8 when the
processes woke only every 5 ms. Delivery was under 0.4 ms late at the 99th percentile.

- Use one TUN a thread, routed by source, with real-time priority and timed polling. Without root it ran 25 ms late or more at this size.
- The default `txqueuelen` of 500 drops packets; 16384 works.
- Move the `local` routing rule last, or traffic to 10.1.x.y bypasses the shaping.
- Time spent unread in a TUN shows only with probe packets. `ru_maxrss` is inherited across exec.
