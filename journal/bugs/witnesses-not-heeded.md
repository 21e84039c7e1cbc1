# A lone origin knew of published segments that its folder lacked, and the export succeeded

**Showed.** In three ways. A disk was lost in mid-event, and the new one exported with a remark and 0. A backup was put back, and exported without the rest
until something new was published. And an origin that took its audience back exported without what the other had published.

**Cause.** What the key's mark and the trackers knew reached the archive only in a process's first segment, and there an empty folder was always excused.

**Fix.** `LonePast` writes it down as a note as soon as it is known, and each run's first segment is joined to it. The mark and the beacon also tell whether
the event was ended. An end that only a beacon tells of is written to the mark, since a tester showed that the next start had lost it. Only then is an empty folder a new archive. If nobody ended it and 30 minutes have passed, `--event last` succeeds, but a whole export does not.
An export also heeds the mark in its own folder, unless that has since served the next event in another: a tester showed that false alarm.

**Test.** `OriginRestart.WithAnEmptyDiskAndAFreshTracker`, `.AnOldDiskIsHeldToTheMark...`, `.OneThatTakesItsAudienceBack...`, `.ANewFolderAfterAnEndedEventIsWhole`, `Proof.AnEmptyFolder...`, `Proof.TheMarkInItsFolder...`.

**Found by.** An outside review, and an independent tester.

**Cost.** More exports fail: in a new folder after an event that was stopped but not ended, or that a version before this one ended, and after a rival that
was fed the same input. `--accept-holes` overrules that. `KEY.used` has two more fields.
