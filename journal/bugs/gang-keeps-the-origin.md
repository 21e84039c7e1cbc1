# A gang that comes first keeps everyone else out

**Still open.** Two designs were tried, and the second works, but it is not in the code: the story tests have not run on its last form.

**How it shows.** 80 viewers at 80 addresses come first, and offer lanes only to each other. The 160 honest ones that follow may never play.

**Cause.** A root is vouched for with a quarter of an equal share, however many starve. A place that falls free goes back to the gang, whose members
each have a fresh trial and bid 130, while an honest caller's trial runs out as it waits.

Honest viewers that broke promise 3, by seed, all simulated:

| Design | 20 and 40 honest | 80 and 160 | 80 and 480 | 32 and 8 |
| --- | --- | --- | --- | --- |
| None, at 4699904 | 13, 9, 28 | 160, 160, 40 | 0, 33 | |
| 1. The weakest root of a lane that reaches under 70% makes way, and for 10 s only viewers without a picture may order it | 3, 1, 39 | 32 | | |
| 2. For a minute, all who had the stream before keep only a lane's best place, and those that reach their part of the audience. Those left out get a new trial | 0, 0, 0, 0 | 1, 0, 1 | 1, 0 | |
| The same, but not in an outage, nor while a tenth more get in with each statement | 0, 0, 0 | 0 | | 4 |

In the first, viewers that had five lanes and repairs "played", so the gang kept the sixth, and later won places back. The second, as first written, took an origin's restart
for a gang's doing, and broke `hard/seed-488`. Neither stops a gang with over 70% of the addresses.

**Test.** `scenarios/known/gang.toml`, which is expected to fail.

**Found by.** An independent tester.
