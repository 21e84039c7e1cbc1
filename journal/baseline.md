# The baseline is c39010f

Later versions are measured against it. It is the first commit that we saw keep every promise with 1,000 real processes
on three seeds, within all the limits we had set for a baseline.

`mixcast-lab run scenarios/NAME.toml --seed N`, at its default delay of 1,500 ms, on a 32-core AMD EPYC VM that ran
nothing else. Worst of seeds 1, 2 and 3; [every run is here](measurements.md).

| | limit | `finals.toml` | `quick.toml` |
| --- | --- | --- | --- |
| promises | all | all held | all held |
| `decode_p99_ms` | | **416** | 426 |
| `decode_p50_ms` | | 224 | 190 |
| `safe_delay_ms` | | 1,233 | 868 |
| segments not played on time | | 11 | 0 |
| `start_p50_ms` | | 1,947 | 2,184 |
| `start_p99_ms` | 4,000 | 3,683 | 3,943 |
| `redundant_share` | 5% | 1.56% | 1.48% |
| `overhead` | | 12.4% | 13.1% |
| `neighbors_max` | 20 | 20 | 20 |
| `uplink_queue_p95_ms` | | 8.3 | 8.4 |
| `schedule_p99_us` | | 491 | 88 |
| `viewer_cpu_percent` | | 1.96 | 1.79 |
| `viewer_rss_mb` | | 7.2 | 7.1 |

## The commit that did not qualify

We meant to name 87400b2, the first in which a viewer reads its datagrams in batches; before it, 1,000 viewers did not
fit on 32 cores. Run alternately with c39010f, it missed twice:

- `finals.toml`, seed 1, broke promise 3 (935 violations, 93.6% on time). The hypervisor took 10 to 24% of the CPU
  for most of that run, and the mesh collapsed for 25 s when the last crowd arrived. Seeds 2 and 3 held, at 434 and 439 ms.
- `quick.toml` had a `start_p99_ms` of 4,033 and 4,112 on seeds 1 and 2, on an idle machine.

c39010f lost at most 9% to the hypervisor, so these runs do not show that it would have survived the same.

The baseline already has lanes and partial-rank recoding: we never built a whole-segment version first. What that
design gains is measured against the [rival strategies](strategies.md), not against this commit.
