# An origin whose disk hung, or that reached no viewer, was never replaced

**How it showed.** Viewers had no picture for as long as the fault lasted, beside a standby that was ready.

**Cause.** An origin was judged by its heartbeats and its input, and its partner's tracker passed for an audience. Stepping down waited for the disk.

**Fix.** An origin that has had work for its disk for 1 s, and finished none, says so and steps down without waiting. One whose neighbors all fall
silent for 1 s, or that no viewer has reached in 5 s, is replaced by a standby that viewers do reach.

**Test.** `Fitness.AnOriginWhoseDiskHangs…`, `Fitness.AnOriginThatReachesItsPartnersTrackerButNoViewer…` and
`Fitness.AnOriginThatNoViewerHasEverReached…`.

**Found by** an outside review and an independent tester.

**Cost.** A disk that stalls for 1 s now costs a takeover. With `mixcast origin`, so does an audience that falls silent all at once.
