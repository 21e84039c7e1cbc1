# Kept input repeated frames in an export, or was left out

**How it showed.** In 4 of 2,000 harsh schedules (simulated), an export that succeeded had up to 19 frames twice. In one more it lacked 135 frames that a server had kept.

**Cause.** A gap divides kept input into takes, and a published run was laid on only one of them, so what it shared with another passed for missing. And a late input that
came just before an event's first segment was taken for another encoder's, though its timestamps placed it.

**Fix.** A run is laid on all takes that fit at the same offset. Timestamps that place the input come first.

**Test.** `Kept.InputWithAGapOfItsOwn...`, `Kept.AnOpeningThatCameLate...`.

**Found by** the failover simulator. **Cost.** None.
