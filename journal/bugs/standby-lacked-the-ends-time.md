# A standby without the end's time exported without what had been published with leave

**How it showed.** It had left before that note was copied, and its export succeeded with half of the event.

**Cause.** [The check of the event's tail](end-hid-what-leave-published.md) was skipped without that time.

**Fix.** Without it the tail is in doubt until that term is closed, or its server was back.

**Test.** `Proof.SoItMayIfTheTimeOfTheEndIsNotHere`.

**Found by** an independent tester.

**Cost.** Such a standby's export can fail where its partner's succeeds.
