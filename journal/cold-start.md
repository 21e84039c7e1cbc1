# The first seconds of an event

**Problem.** Up to 50 joiners a second meet an audience that does not know its upload. That held most slow starts, and nearly all violations
in the sweep. All figures here are simulated, and paired by seed with `tools/scoreboard`.

## Three designs

`--play jitter:8 --seed 52000`, against c499c25. ± is a standard error.

| | Told to retry | `start_p50_ms` | `start_p99_ms` | `decode_p99_ms` |
| --- | --- | --- | --- | --- |
| Before | 22.4% | 2,268 | 6,471 | 884 |
| Assume 1.6 streams and serve at once (c71dba1) | 22.6% | +7 ± 1% | -3 ± 2% | +5 ± 2% |
| Measure before the first lane, with small padding to anyone (a902bb2) | 24.0% | +7 ± 1% | +2 ± 3% | +2 ± 2% |
| Size the first probe for the stream, with the mends below (cd1ce00) | 15.3% | -4 ± 2% | -10 ± 4% | -3 ± 2% |
| **The mends alone** | 20.6% | 0 ± 2% | -1 ± 4% | -1 ± 2% |

The larger probe is the best of the three here, but clean lines pay for it: on finals (300 viewers, 20 seeds) `decode_p99_ms` rose by 1.0 ± 0.5% and
`start_p50_ms` by 1.8 ± 0.6%, against 0.3 ± 0.5% each without it. So all three went. A joiner does not yet know its jitter when it first probes.

We guessed that the trouble was the wait for an estimate. It is its *spread*. A viewer has some 24 hosts above it, so if one in twenty believes too
much, most viewers sit behind a queue; and 20% too little is a shortage. On the first 25 s of `jitter.toml`, five seeds, with 31% told to retry:

| Told the truth | the truth, but still probing | 0.8 of the truth | 2.2 streams, and no probes |
| --- | --- | --- | --- |
| 4% | 14% | 37% | 44% |

Leaning one standard error either way made `start_p50_ms` 10 to 20% worse. So 5% needs a measurement that is both tighter and cheaper than our probes.
The trackers' census was not tried as the guess: when it is needed it is empty, and the guess above was the true mean.

## Other causes

| Symptom | Cause | Mend |
| --- | --- | --- |
| Sweep seed 930735: nobody plays for 50 s | In a 50 ms buffer, a radio's jitter and loss passed for another program. Most viewers kept to a fifth of their line, for good | No short queue is believed beyond the jitter that a short buffer makes. 218 violations → 0 |
| Phones wait 4 s | Every joiner first dialed ten of the few open hosts, whose tables of links were then full. And a host that is short of room gave a stranger only two lanes | The first answer names open hosts by their share. Alone that is within noise; without the two-lane rule too, 1% of homes' first 1,000 retried, against 3% (three seeds) |
| `hard/open/seed-2618` | After the origin's restart, control traffic took half of each slow uplink. Receivers were evicted, which made more of it | Control traffic comes off the normal room only. 4 of 10 shuffles failed → 0, in a prototype |
| `hard/open/seed-3487` | With one tracker, a symmetric NAT goes unnoticed. Five viewers can reach only the origin, and were outbid there | One that reaches hardly anybody counts as captive. 3 violations a run → 1. The last viewer is far away, and the origin holds that against it |

## What failed

| Tried | Result |
| --- | --- |
| Preferring captive viewers at the origin | Mends 3487, but phones take the roots' places: homes broke in 3 runs of 3 |
| Booking a constant for control traffic | Mends 2618, and breaks `hard/seed-516` |
| A first probe for 1.6 streams | More on jitter, but finals' first joiners start 6% later |
| No padding beyond four streams | Sweep seed 910648, with narrow downlinks: about 25 violations → 7, with shorter probes too. Not kept: a result that is too high then stands |
| A wider margin to evict a relay | 2 to 4 points fewer retry on jitter. Not kept, since it shelters squatters too |
| More patience before a supplier is called a liar | Up to four viewers in ten shun an honest one in a cold start, but sparing it gained nothing |
| Joiners that offer only their home lane, order it first, or move no lane; leads only to open hosts; fewer dials | Worse, or within noise |

**Still open**, measured at cd1ce00. Sweep seeds 910171 (a second crowd, keyframes 8.3 s apart), 910648 (downlinks of 1.4 streams) and 930295 break promise 3 as before, with
40 violations against 152. On 500 fresh seeds 7 broke against 10, and none of either had more than two. `start_p99_ms` hardly moved on finals (1.8 s), homes (4.8 s) and corners (10 s).
