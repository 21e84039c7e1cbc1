# Two lone origins that had waited for their tracker published the same numbers

**How it showed.** They had one key, and the tracker came late. 4 to 218 numbers had two contents, in 9 of 9 runs.

**Cause.** Both began at once, and numbered their backlogs as fast as the clock allows. The earlier [heard that it had lost](numbers-fell-or-came-twice.md) only 250 ms later.

**Fix.** A run that has waited over 0.5 s begins 0.8 s late, and keeps its numbers as far behind the clock (`roles/rival_guard.h`).

**What is left.** Two that start within a moment of each other, while a tracker answers, can still share a few numbers. To hold up every start would mend that, but would put 0.8 s on every restart's
pause. And no fix is possible for two that reach no tracker in common. Give two servers `--partner`.

**Test.** `Twins.ThatHaveWaited...`, `RivalGuard.*`, and `KnownIssue.TwoLoneOrigins...`.

**Found by** an independent tester.

**Cost.** After such a wait, the picture is back 0.8 s later.
