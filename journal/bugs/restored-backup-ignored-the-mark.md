# A backup that was put back exported without the rest

**How it showed.** It succeeded until something new was published, though the key's mark knew better.

**Cause.** What the mark knew reached the archive only in a process's first segment.

**Fix.** [`LonePast` notes it](witnesses-not-heeded.md) as soon as it is known. An export also heeds the mark in its own folder, unless that has since served the next event in another: a tester showed that false alarm.

**Test.** `OriginRestart.AnOldDiskIsHeldToTheMark...` and `Proof.TheMarkInItsFolder...`.

**Found by** an independent tester.

**Cost.** Not measured.
