# Times hid a lost event, or a lost part of the next

**How it showed.** With the final's file lost, `--event last --from 0:01 --to 0:03` gave the rehearsal's frames, and succeeded. So did local times that reached over an end into a lost part.

**Cause.** A range answered only for the numbers of the events that it had found.

**Fix.** `last` always answers for all that follows its event. Times without `--event` answer for everything up to the neighboring clips.

**Test.** `Proof.TheLastEventIsNotTheOneBeforeALostOne` and `Proof.TimesThatReachOverAnEnd*`.

**Found by.** An independent tester.

**Cost.** `--event last --to` now fails on a stopped standby, which cannot know that its last event is the last. A number still works.
