# Mending breaks without tearing the trees down

**Problem.** Calm runs were fast from the first day, but any large shock became a collapse. We saw it in the per-second
series of the reports, and in dumps of every viewer's suppliers (`--dump-at-s`). All figures are simulated, one run each,
unless they say otherwise. Every cause was the same: each viewer did what looked best for itself, on offers that were
older than its own trouble.

| Shock | At first | Cause | Rule now | After |
| --- | --- | --- | --- | --- |
| `flash.toml`: the top uploaders die | 24,774 segments missed | all below a break moved at once, and took the places that the one orphan needed; speculative repairs took the seats | only the host just below a break moves; repair leaves seats free | 1 missed (run cut at 62 s) |
| Origin restarts | 9 s of nothing after it was back | during the outage every lane looked broken, so all trees were taken apart | nobody moves while no segment appears | none missed (600 viewers) |
| The same, 2 s later | a second collapse | a fresh origin announced a stream rate of 0, and viewers evicted everyone | a rate of 0 means unknown | |
| `overload.toml` | 64 joiners never played | joiners bid nothing outside their home lane | a joiner's bid rises after 6 s | all play within 9 s |
| Back from a cut | the first 0.4 to 0.8 s lost | later lanes began at the live edge, not where the first had; a handshake across the fault gave a round trip of 3.6 s | one starting point; clamp | none missed |
| Every host stalls for 130 ms | p99 1,120 ms, 4 s to recover | suppliers given up for dead, moves to staler offers, uplinks cut | see below | 470 ms, 1 s |

Commits: bf9311a for the first four, 6c3e18e, and 9af60f6.

## Stalls

The simulator never showed this one. With 1,000 real processes, one 119 ms pause of the machine took 5 s to get over, and
raised the run's p99 from about 380 to 770 ms. We added `network.hiccup_ms` to scenarios to reproduce it, and then:

- A silent supplier is kept until another has granted the lane. If it speaks first, nothing has happened.
- A leaf lives on repairs for a moment before it moves. Relays move at once.
- A viewer that was stalled itself, or heard nobody for a moment, waits longer for everything, and makes no voluntary move, for a second.
- False alarms add slack that fades slowly, so a jittery network sets its own timeouts.
- Voluntary moves are paced. A queue that is going down does not cut the uplink's rate.

The lesson we would keep: in this mesh *moving is the expensive thing*. Searching three times less often made it faster.

## What the audit and the benchmarks found later

| Failure | Cause | Rule now |
| --- | --- | --- |
| Two segments lost to everyone when a lane's top failed | new orders began after the hole, and adverts crept one period a hop | a new order reaches back to what the lane still owes; a late segment is announced at once |
| The top 5% throttled: bystanders missed 10 to 25 segments | eviction notices waited in the choked queue, and a trickle never looked like silence | receivers watch their supplier's one-way delay; a soaring queue cuts the rate at once |
| Back from a 2 s pause, half a second lost | orders went over links that the other end had closed | after a long pause, start afresh |
| A cold start of 20 viewers took over 4 s on 17 seeds of 80 | far joiners lost the race for places, and would not repair for 3 s | repair after 1.2 s, from a keyframe on: 1 of 80 |
| `hostile.toml` collapsed from the start on some seeds | **our own fix**: the origin gave stuck segments 30% more repair, which filled its queue, which kept segments stuck | a host that is behind takes no repairs |

Later still, a test showed that roots left a dead origin for neighbors whose offers were 100 ms old, and did not come back. They now wait
300 ms first. The p99 of the first two seconds after a restart went from 820, 720 and 920, 680 ms to 820, 650 and 680, 450 (500 viewers, two seeds).

The last one in the table first showed at a delay of 4,000 ms, so we blamed the long delay three times over: joiners' backlogs, rising bids,
and the repair horizon. None was the cause. Running the same seed at the default delay, which should have been the first step,
showed it there too, and the origin's own receivers were 280 ms late. After the fix (d3d5f59), the first 36 s of `hostile.toml` kept every
promise on five seeds of five at 4,000 ms, and five of six at the default. In the sixth, the event's very first viewer missed 52 segments.
With 1,000 real processes at 4,000 ms it still collapsed, for want of CPU: see [cpu.md](cpu.md#hostile-viewers-on-a-full-machine).

Our first version of the one-way-delay rule counted any queueing, and a shared 130 ms stall then lost 1,142 segments. It now counts only
what exceeds 150 ms.

## Leaving

Three in seven departures in the finals are SIGTERM, which allows 2 s. A viewer now evicts its receivers and relays on
until they have moved, for at most 0.8 s. Its effect on the p99 was within the noise between runs; we kept it because it
turns a break into a hand-over without a gap.
