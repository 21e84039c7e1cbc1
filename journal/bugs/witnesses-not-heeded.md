# A disk that was lost in mid-event exported with a remark, and succeeded

**How it showed.** A lone origin knew of published segments that its new folder lacked.

**Cause.** What the key's mark and the trackers knew reached the archive only in a process's first segment, and there an empty folder was always excused.

**Fix.** `LonePast` writes it down as a note as soon as it is known, and each run's first segment is joined to it. The mark and the beacon also tell whether the event was ended, and only then is an empty folder a new archive.
An end that only a beacon tells of is written to the mark, since a tester showed that the next start had lost it. If nobody ended it and 30 minutes have passed, `--event last` succeeds, but a whole export does not.

**Test.** `OriginRestart.WithAnEmptyDiskAndAFreshTracker`, `OriginRestart.ANewFolderAfterAnEndedEventIsWhole` and `Proof.AnEmptyFolder...`.

**Found by** an outside review.

**Cost.** Exports fail in a new folder after an event that was stopped but not ended, or that a version before this one ended. `KEY.used` has two more fields.
