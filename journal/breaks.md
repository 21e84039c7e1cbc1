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

## Leaving

Three in seven departures in the finals are SIGTERM, which allows 2 s. A viewer now evicts its receivers and relays on
until they have moved, for at most 0.8 s. Its effect on the p99 was within the noise between runs; we kept it because it
turns a break into a hand-over without a gap.
