# Frames that only the standby got were thrown away

**How it showed.** The acting origin had no input for 0.3 s, and later for 4 s while etcd was down. The standby read all of it, and 129
frames were in no export. If the encoder reached the standby first, the show lacked its first keyframe interval.

**Cause.** Only the acting origin's input was stored. With nothing published, a successor began after it had last heard its predecessor.

**Fix.** A standby keeps what it does not find among the copies, as in [waiting-input-dropped](waiting-input-dropped.md). The frames around
it show `export` its place. With nothing published, a successor begins with its oldest keyframe.

**Test.** `Kept.FramesThatOnlyTheStandbyGotAreInTheirPlaceHoweverLateItsInputIs` and
`Failover.AStandbyThatGetsTheFirstInputPublishesItsBeginning`.

**Found by.** An independent check of the promises, and an independent tester.

**Cost.** As there. What stays unpublished is copied to the partners, at up to 4 Mbit/s, by two more messages on the links for copies
(`Kept.WhatTheArchiveHasGonePast*`).

The unit tests named here have been seen to fail with their parts of the fix taken out.
