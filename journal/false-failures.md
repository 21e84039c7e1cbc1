# Whole exports that still fail

Each of these leaves the same evidence as a real loss, so a rule that excused the one would pass the other. Each has a test that is expected to fail.

| Whole, but it fails | The loss that looks the same |
| --- | --- |
| **Both folders were cleared after a rehearsal that nobody ended** (`KnownIssue.ATryWithOneServer...`). The disks are empty, and etcd has a term that was not ended. | Both disks are lost in mid-event. If the record names no segment, the origin had leave and published while etcd was down. To excuse such records let real losses through in 2 of 300 harsh schedules (simulated). |
| **A viewer slept through an end, and nobody else remembers it.** The folder is empty, the key has no mark, and a receipt proves a segment. | The disk is lost in mid-event, with the mark and the tracker. The receipt's age proves no break: that viewer may have slept through an hour of this very event. |
| **The encoder skips a frame while the partner is down.** Our input lacks a frame, and the partner is silent. | Our line dropped that frame, and the partner, which is only cut off, got it. It has kept it, or published it under an order of which etcd knows nothing. Only its disk can tell, and the mark goes when it is back. |

A rehearsal that was *ended* is different, since etcd says so. [That is mended](bugs/cleared-folders-failed-the-next-event.md).
