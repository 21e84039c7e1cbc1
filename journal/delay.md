# The default playback delay

There is no default delay any more: see [playout.md](playout.md) and [start.md](start.md). This page has the earlier choice.

**Problem.** The mesh decodes 99% within 400 ms, but promise 3 is about the worst viewer in the worst second. More delay is more
slack. It also slows the start: a joiner that waits for the next keyframe plays after the delay plus half a keyframe interval.
To start within 2 s at the median it must fetch an *older* keyframe, and those segments count as slowly decoded.

Simulated, just before fceeadb. The last column is five scenarios that had broken promise 3 at 1,500 ms, out of 200 random ones.

| Delay, ms | Finals p99, seeds 1 and 2 | Start p50 | Of the five, still broken |
| --- | --- | --- | --- |
| 1,500 | 359, 385 | 1,919, 1,911 | 5 |
| 1,750 | 356, 394 | 2,029, 2,020 | 5, three of them by one viewer |
| 2,000 | 377, 384 | 2,110, 2,087 | 2 |

**We chose 1,800 ms**, with a joiner reaching 420 ms back before its own start. It costs about 10 ms of p99 against 1,500, keeps
the median start just under 2 s, and let `flash.toml`, cut to 50 s, keep every promise on ten seeds of ten. A median start of 1 s would
need a second of backlog for every joiner, which alone would fill the slowest 1%. We did not go for it.

Playing a joiner's first segments early, and easing into the event's delay, would avoid the trade. The contract says that each
segment plays at its playback time, so we did not.

**Wrong guess.** With a long `--delay-ms`, we first let joiners reach far back, so that they would still start in 2.5 s. At 4,000 ms
that backlog, for fifty joiners a second, helped to sink 1,000 real processes under attack ([measurements.md](measurements.md)).
Since 86deebf they reach no further than at the default, and a long delay means a slow start.

A low delay works too: at 620 ms, which is that run's p99 plus about 250, simulated finals missed 51 segments of 3.4 million. One
viewer that was just back from a fault broke promise 3.
