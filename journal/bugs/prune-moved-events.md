# After a prune, `--event` and `--from` gave another part

**How it showed.** `--event 2` gave event 3, and `--from 0:01` seconds from near the end. Both exited 0.

**Cause.** Events were numbered, and times counted, among what was left.

**Fix.** Events are numbered by the notes of ends and long breaks, which a prune leaves. A time into an event whose beginning is gone is refused.

**Test.** `Proof.APruneMovesNeitherAnEventsNumberNorItsTimes`.

**Found by** an independent tester.

**Cost.** Such an event needs local times.
