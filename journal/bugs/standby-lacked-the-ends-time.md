# A standby without the end's time exported without what had been published with leave

**How it showed.** It had left before that note was copied, and its export succeeded with half of the event.

**Cause.** [The check of the event's tail](end-hid-what-leave-published.md) was skipped without that time.

**Fix.** Without it the tail is in doubt until that term is closed, or its server was back.
That made a whole export fail, since a standby could still leave without the note. So the time is now in the heartbeat that tells of the end, and a standby stores it before it leaves.
An end that is copied is stored only after the notes that came with it.

**Test.** `Proof.SoItMayIfTheTimeOfTheEndIsNotHere` (seen to fail without the fix), `End.AStandbyHasItsTimeOnDisk...`, `End.IsStoredAfterTheNotes...`.

**Found by** an independent tester.

**Cost.** Six more bytes in a heartbeat.
