# The alarm can stand still while poison goes on

**Showed.** Four polluters join 40 viewers at 6 s, and spoil only mixes. In 5 of 240 shuffles the alarm had not reached everyone by 15 s (simulated). No wrong byte is played.

**Cause.** Victims seal their lanes, which starves the polluters of new ones. In those runs as few as 6 to 8 viewers were poisoned for seconds on end, which is too few to be believed.

**Not mended.** A tenth of the audience that only *says* it was poisoned must not turn mixing off (`Alarmists`), and nothing in a status tells the two apart: whatever a victim could show, a liar
can make by poisoning itself. So any quorum that believes these victims is within reach of the liars. Four more were tried on the nine slowest shuffles:

| A viewer is also wary if so many have the alarm | All have it by 15 s | Overhead from a tenth of alarmists, points (2 are allowed) |
| --- | --- | --- |
| (As it is) | 4 of 9 | 0.7 |
| 30% of its neighbors | 9 | 6.4 |
| 30% of those that it deals with | 9 | 6.4 |
| 30%, but it does not pass that on | 4 | 2.8 |
| 20%, but it does not pass that on | 3 | 3.8 |

**Test.** `Hostile.PoisonThatCannotBeTracedStopsOnceTheAlarmHasSpread` is again what it first was: one run, and no poison after 15 s. The check of each viewer from its own alarm stays beside it.
`KnownIssue.PoisonThatCannotBeTraced...` shows the bug with one weak polluter, which shows it on most shuffles.

**Found by.** An outside review, which reshuffled the stories.
