# A packet kept from the rehearsal ended the event

**Showed.** One viewer passed on the end mark of an earlier event under the same key. All 8 viewers that waited for the encoder exited with 0.

**Cause.** A header has 16 bits of its birth, so an old segment looks fresh for 6 s in every 65.5. The signed birth was never compared with the clock.

**Fix.** A segment whose signed birth is not the one that its header implied is dropped before it counts as verified.

**Test.** `Assembling.AnOldSegmentWhoseHeaderLooksFreshAgainDoesNotCount`.

**Found by.** Two independent testers.

**Cost.** None.
