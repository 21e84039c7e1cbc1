# `--from` counted past kept input that was lost

**How it showed.** The export gave a later part than was asked for, and succeeded.

**Cause.** Only the chosen range was held against the losses.

**Fix.** A time into an event whose opening may be lost is refused.

**Test.** `Kept.NoTimeCountsFromAnOpeningThatIsLost` and `Kept.AnEventAnswersForALostOpeningThatEndsBetweenKeyframes`.

**Found by** an independent tester.

**Cost.** Such an event needs local times.
