# Two lone origins that had waited for their tracker published the same numbers

**How it showed.** They had one key, and the tracker came late. 4 to 218 numbers had two contents, in 9 of 9 runs.

**Cause.** Both began at once, and numbered their backlogs as fast as the clock allows. The earlier [heard that it had lost](numbers-fell-or-came-twice.md) only 250 ms later.

**Fix.** A run that has waited over 0.5 s begins 0.8 s late, and keeps its numbers as far behind the clock (`roles/rival_guard.h`).

**Two that had not waited** could still share a few numbers, if they began within milliseconds. Holding up every start by 0.8 s was not chosen. A number is instead free once a tracker has answered an announcement that left 150 ms after its time. That puts 0.25 s on each start that has a tracker on another host.

**What is left.** No fix is possible for two that reach no tracker in common. Give two servers `--partner`.

**Test.** `Twins.ThatHaveWaited...` and `RivalGuard.*`.

**Found by** an independent tester.

**Cost.** After such a wait, the picture is back 0.8 s later.
