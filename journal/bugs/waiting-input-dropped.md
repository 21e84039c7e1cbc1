# Input that waited for a term or a number was dropped

**How it showed.** A lone origin that waited for a tracker was stopped, and 12 s that it had read were nowhere. A standby whose input ended
just after its partner died exited with 0, without the last frames, and viewers never ended.

**Cause.** Unpublished input was only in memory, and a standby without input could not stand for election.

**Fix.** Input that is not in the archive after 0.4 s goes to `DATA/input` until it is, and `export` fills it in (`src/archive/kept`). A
standby whose input has ended may fill a vacancy, publishes the rest and the end, and fails if nobody has acted for a minute.

**Test.** `OriginRestart.WhatItReadWhileItWaitedForATrackerOutlastsAKill`, `Kept.*`, and `Failover.AStandbyWhoseInputEnd*`.

A first version let a standby end the event if its own input had closed up to 8 s before its partner paused. It now stands only if nothing was published
beyond its input. It also added a late second encoder's last frames to the export (`Kept.AnotherEncoderThatIsLate*`). And `--event` ran past the end on a
standby that had missed it (`Kept.WhatCameAfterTheEnd*`). A tester found all three.

**Found by.** An outside review, and an independent check of the promises.

**Cost.** A thread that digests the stream twice. Nothing is written while all goes well, but a standby whose input is over 0.4 s ahead, or
another encoder's, writes the stream twice. Neither was measured. A standby may stay for a minute after its input has ended.

The unit tests named here have been seen to fail with their parts of the fix taken out.
