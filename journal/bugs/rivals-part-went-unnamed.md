# An origin that took its audience back exported without its rival's part

**How it showed.** The export succeeded.

**Cause.** Only a process's first segment was joined to what the trackers knew.

**Fix.** [`LonePast` notes it](witnesses-not-heeded.md) as soon as it is known, and each run's first segment is joined to it.

**Test.** `OriginRestart.OneThatTakesItsAudienceBack...`.

**Found by** an independent tester.

**Cost.** The export fails also after a rival that was fed the same input.
