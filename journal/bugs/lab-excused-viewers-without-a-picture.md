# With edges, the lab excused viewers who never played

**How it showed.** 7 of 12 phones were turned away for 30 s, and the lab counted no violation.

**Cause.** A scenario with edges has no separate trackers. The time in which all trackers were down was then the whole run, which turned off the limit of 15 s and that of 1% retries.

**Fix.** Without separate trackers, only the origin's outages count.

**Test.** `Smooth.CatchesAViewerThatDoesNotStartWhere…`. `FullEdge.RefusesJoiners…` had passed only through this hole. `overload_s` would have excused those who watch too, so it now allows exactly one violation for each viewer who never got in.

**Found by** the tracing of the arena.

**What is left.** The lab's page writes its own `retry_later` and `skipped`, so it cannot break promise 4. The arena's figures were counted before this fix.
