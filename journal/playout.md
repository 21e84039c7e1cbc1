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

**We chose 1.3 × peak + 70 ms, and 60 s.** In the simulator (400 viewers, mean of four seeds), 1.3 and 60 ms played finals at 531 / 707 ms
with 99.2% clean, and 1.2 and 100 ms did the same. 1.25 and 100 ms cost 20 ms more for nothing. Whole runs are in [start.md](start.md).

`clean_share` is noisy: one late segment near a root reaches a third of the audience. Four-seed means of builds that hardly differed ran from 83 to 94%.

**After an outage it hurries.** At first only a viewer's own fault allowed that. On `outage.toml`, viewers waited for segments that a restarted origin
was slow to spread, and then took a minute to come back at 8%: play p99 3,753 ms. Hurrying gives 1,297 ms, but is itself a glitch, so
`clean_share` there fell from 96% to 30%. We prefer the live picture. A viewer that skipped nothing takes the wait as a peak, and stays behind.

**Not done.** A hole that nobody can fill costs the whole wait to 5.5 s, which is more than promise 3's 3 s. Giving up sooner would lose all
up to the next keyframe, and often the 99% too. We did not measure that choice.
