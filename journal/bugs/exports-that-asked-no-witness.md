# A pair's export succeeded though a tracker, a viewer or a silent partner knew of more

**How it showed.** With the checker's excuses taken out, and in 5 of 2,000 fresh harsh schedules even with them (simulated): both disks and etcd had forgotten the event's beginning, or a snapshot had
closed its term, or a replaced origin had been ordered on. The export succeeded.

**Cause.** Only a lone origin was held to the trackers and viewers. A server that knew of no earlier term vouched at once, and so did a successor whose predecessor had no leave.

**Fix.** A segment that a tracker or a viewer shows, and that the new origin lacks, keeps the replaced term open until it is there, unless its event has ended. A server that begins an event does not
vouch until it has heard every partner. A successor whose input is late, or has stopped, does not vouch until the replaced origin is back, leave or not. That holds while it stores
its backlog too, and a lost beginning counts also where a blind server went on in a lower term.

5 of 2,000 fresh harsh schedules still broke so. [Three of those are mended, and two have no fix](witnesses-word-forgotten.md).

**Test.** `Terms.ATrackerOrAViewerShows...` (two, both seen to fail without the fix), `Terms.AnEmptyDiskThatMeets...`, `Terms.ASuccessorWithLaterInputDoesNotVouchSince...`, `Terms.ASuccessorDoesNotVouchWhile...`, `Terms.ALostBeginning...`, and `HarshFaults.BreakNoPromise`.

**Found by** a review of the tests, and the failover simulator. **Cost.** In the last two cases an export before End fails, also when nothing is missing.
