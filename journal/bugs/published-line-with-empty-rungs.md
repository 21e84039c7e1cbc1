# A `published` line named empty rungs

**Symptom.** A primary that had been frozen for 20 s wrote two `published` lines in which every rung was empty, while rewind served their true versions (once, under random faults).

**Cause.** A segment that waits for its partner's receipt lost its media after 5.5 s, to save memory, since it could no longer be pushed. Its rungs were then split off nothing. The first guess, a stale state of the splitter, was wrong.

**Fix.** The media stays, up to 64 MB. Beyond that the line has the segment's own hash and no `rungs`.

**Test.** `Clearance.ASegmentThatWaitsLongKeepsItsMedia`.
