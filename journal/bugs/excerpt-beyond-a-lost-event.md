# `--event last` with times gave the event before a lost one

**How it showed.** With the final's file lost, `--event last --from 0:01 --to 0:03` gave the rehearsal's frames, and succeeded.

**Cause.** A range answered only for the numbers of the events that it had found.

**Fix.** `last` always answers for all that follows its event.

**Test.** `Proof.TheLastEventIsNotTheOneBeforeALostOne`.

**Found by** an independent tester.

**Cost.** `--event last --to` now fails on a stopped standby, which cannot know that its last event is the last. A number still works.
