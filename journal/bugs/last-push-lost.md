# A killed origin's last frames reached nobody, and players waited for a keyframe

**How it showed.** With a keyframe in 250 frames, about half of the kills cost viewers one or two frames. The page and `watch` then showed nothing for 7 s.

**Cause.** The successor went on exactly after the last segment that it had a copy of. Its predecessor had died before it had pushed all of that.

**Fix.** A successor that goes on between keyframes publishes the last 0.2 s again, under its own numbers and cut just as it was. A viewer skips what it has played, and goes on
after its last segment. That takes an input with the very same bytes, so it rarely helps over RTMP. To push the old numbers was not safe: without the predecessor's dealing, viewers would mix two bodies of one segment.

At first a viewer went on there even if the old origin had got another segment through meanwhile. The failover simulator found that (seed 208).

**Test.** `Failover.NorDoTheyLackTheFramesThatItsOriginWasPushingAsItDied`, `Splicing.WhatIsPublishedAgain*` and `TwoTerms.SoIsItIfTheSuccessorBeginsALittleEarlier`.

**Found by** a developer, with real processes. **Cost.** 0.2 s of the stream are stored and pushed twice, and `export` names the version that it leaves out.
