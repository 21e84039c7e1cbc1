# Each viewer chooses its delay

**Problem.** The mesh decoded 99% of finals within 350 ms, and everyone played at 1,800 ms.

**Method.** We recorded every viewer's decode times in simulation (400 viewers; three seeds of finals, one of homes), and replayed
policies on them. Each follows the peak of the decode ages, which decays toward the usual age, and plays 8% slower or faster to reach
its aim. These are **replays**, from before the present uplink estimator and repair.

| Aim | Memory | A joiner begins with | finals: play p50 / p99, clean | homes: play p50 / p99, clean, frozen |
| --- | --- | --- | --- | --- |
| peak + 140 ms | 25 s | nothing | 475 / 705, 87% | 945 / 1,665, 5%, 1.17% |
| peak + 190 ms | 60 s | nothing | 555 / 795, 95% | 1,085 / 1,905, 16%, 0.79% |
| 1.2 × peak + 140 ms | 60 s | nothing | 575 / 865, 96% | 1,215 / 2,125, 24%, 0.69% |
| 1.2 × peak + 140 ms | 25 s | the audience's typical peak | 555 / 795, 96% | 1,115 / 1,875, 66%, 0.22% |
| 1.2 × peak + 140 ms | 60 s | the audience's typical peak | 575 / 865, 97% | 1,215 / 2,125, 83%, 0.15% |

**What mattered was the first guess.** With none, a joiner on homes hurried down to the age of ordinary frames, and stalled on its first
large keyframe. Even 1.5 × peak + 120 ms plus half the usual age left 59% of stretches with a glitch. So offers now carry each viewer's peak, for
one byte, and a joiner begins with the median. Forgetting early peaks faster lost more than it gained.

**We first chose 1.3 × peak + 70 ms, and 60 s.** In the simulator (400 viewers, mean of four seeds), 1.3 and 60 ms played finals at 531 / 707 ms
with 99.2% clean, and 1.2 and 100 ms did the same. 1.25 and 100 ms cost 20 ms more for nothing. Whole runs are in [start.md](start.md).

`clean_share` is noisy: one late segment near a root reaches a third of the audience. Four-seed means of builds that hardly differed ran from 83 to 94%.

**After an outage it hurries.** At first only a viewer's own fault allowed that. On `outage.toml`, viewers waited for segments that a restarted origin
was slow to spread, and then took a minute to come back at 8%: play p99 3,753 ms. Hurrying gives 1,297 ms, but is itself a glitch, so
`clean_share` there fell from 96% to 30%. We prefer the live picture. A viewer that skipped nothing takes the wait as a peak, and stays behind.

## Fewer glitches on unseen events

All of this is simulated. **Problem.** In 200 sweep events at c499c25, 31.7% of long stretches had a glitch. The aim was half of that, for a tenth more `play_p50_ms`,
and at no cost to the finals. We sorted the stretches by their first glitch, in points: a joiner's first 10 s, 17; a later hiccup of its own line, 6;
hurrying after the origin's restart, 5; a first age of over 2 s after a fault, 1. So most viewers stalled before they had a peak of their own.

Recorded decode times were replayed under rival rules, and the better ones then ran in the simulator, on those same 200 events:

| Design | With a glitch | `play_p50_ms` | |
| --- | --- | --- | --- |
| c499c25 | 31.7% | 749 | |
| Only more headroom, 1.45 (replay) | a quarter fewer | +9% | The finals pay 10% too. |
| Only more early headroom, a larger cushion and early slowing (replay) | a tenth fewer | +1% | |
| **Those, the neighbors' upper quartile, and no hurry after a restart unless 1 s behind** | 18.5% | 785 | Played 9.5% slower or faster. We kept 8%, for slack. |
| The same with 1.2 × the neighbors' peak, and 30 s of memory | 16.9% | 765 | Finals 570 ms and homes 1,191, against 539 and 1,096. |
| Also expecting 3 × the longest silence of its own line | 1.4 points fewer | +2% | Not worth a mechanism. |
| Also 3.5 × with headroom, and never hurrying after a restart | 16.2% | 917 | |

We guessed that a longer early headroom (15 to 40 s) would help. It did not, and took the finals' p99 past 800 ms. NetEq's quantile histogram was not built:
in these short events the trouble is having no history, and a quantile can only lie below the peak.

Fresh seeds from 8400000, 8401000, 8402000 and 8403000 (`tools/scoreboard`, c499c25 against this, with the changes to resuming):

| | Broken runs | `clean_share`, pooled | `play_p50_ms` | `play_p99_ms` |
| --- | --- | --- | --- | --- |
| Sweep, 440 | 7 → 7 | 63.6 → 77.6% | 711 → 745 (+4.7 ± 0.7%) | 1,329 → 1,391 |
| Finals, 8 | 0 → 0 | 99.2 → 99.7% | 568 → 551 | 765 → 762 |
| Homes, 4 | 0 → 0 | 83.1 → 88.1% | 1,120 → 1,137 | 2,031 → 2,000 |

**That is 38% fewer glitchy stretches, not half.** An earlier try on 520 other seeds gave 67.8 → 80.9%, and 17 → 10 broken runs. One of those ten was a new bug,
since mended: a joiner that was paused while it waited for its first picture began without a keyframe.

## In step, and on a flapping line

A joiner that plays in step is at most 1.5 s ahead. Where that means a long wait it holds its first picture, **which counts as a glitch**. Simulated, three seeds from
9100000, before and after:

| `--delay-ms` | | Broken runs | Told to retry | `start_p50_ms` | `clean_share` |
| --- | --- | --- | --- | --- | --- |
| 3000 | Homes, 400 viewers | 0 → 0 | 5 → 5% | 1,207 → 1,564 | 95 → 98% |
| | Jitter, 300 | 0 → 0 | 21 → 22% | 2,289 → 2,434 | 93 → 92% |
| | Corners, 400 | 2 → 2 (77 → 86 violations) | 59 → 55% | 4,619 → 5,425 | 95 → 68% |
| 5500 | Homes | 0 → 0 | 5 → 5% | 1,187 → 6,058 | 96 → 47% |
| | Jitter | 0 → 0 | 21 → 20% | 2,221 → 5,926 | 92 → 5% |
| | Corners | 2 → 2 (66 → 75) | 52 → 54% | 3,911 → 16,020 | 96 → 21% |

**Holding the picture lost** for that reason: at 5,500 nearly every joiner on a poor line saw a glitch. Such a joiner now plays on from its first picture, ahead of
the others, and falls into step over some tens of seconds. The price is that it may see a goal up to 3 s before they do.

A second reader ruled on the changed tests. A start within 1.5 s at the longest delay contradicts that wait, so it is now checked at 1,800 ms, and the longest
must cost no retry. The flapping test had lost its first demand, to play three quarters of what is decoded. That was right, and is back: a viewer that was far behind
jumped over all that it held (59% played at worst, now 86%). Its limit of 6 s for a stop was wrong, since a wait of 4.8 s and a cut of 1.5 s exceed it. Stops reach 7 s.

## Not done

A hole that nobody can fill costs the whole wait to 5.5 s, which is more than promise 3's 3 s. Giving up sooner would lose all
up to the next keyframe, and often the 99% too. We did not measure that choice.
