# An export exited 0 without input that a partner was known to have read

**Found by** the review of the known limits, and the check of the clients' record.

**How it showed.** A network parted, and left the encoder with the standby and etcd with the primary (simulated). Or one server alone had the last 5 s while its disk hung (4 of 4 runs on real processes). End was 200, and the export exited 0 without that video.

**Cause.** The heartbeats had shown that the partner was still reading, but only a lost etcd was noted as a doubt. And a disk that hangs offers nothing, so it passed for level.

**Fix.** A server whose input has been silent for 2 s notes a `cutoff` in three cases:

- It acts, and lost that input within 1 s of a standby that was being fed.
- It acts, and a standby has read on for 2 s without taking over.
- Its primary reads on with a disk that hangs.

No `cutoff` is settled until every server has had it on its disk for 2.5 s.

**A wrong guess.** The first try waited for the partner to report a hung disk. A standby with nothing to copy does not know that its disk hangs.

**Cost.** If a standby dies within 1 s of the encoder's stop, while it is still being fed, End is 202 until it is back. That includes an encoder which quits because one output fails. Doubts are settled up to 2.5 s later, and not while a disk refuses markers.

**What is left.** A standby that was lost over 1 s before our input stopped looks like one that has died in a match which then ended. [Doubting that](export-passed-beside-an-unheard-partner.md) fails every export after a plain fault.

**Test.** `Terms.AnOriginThatLosesItsInputWithItsStandby…`, `Terms.AnOriginThatKeptEtcdInAGap…`, `Terms.InputThatOnlyAPartnerWithAHungDisk…`, `Terms.AStandbyWithoutInputDoubts…`.
