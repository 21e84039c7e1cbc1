# A whole export failed because a replaced term was won again

**Found by** the failover simulator, seed 310003093.

**How it showed.** The export said that another server may have published more.

**Cause.** A server died in term 10 without storing a segment, and noted it as replaced in term 12. Then etcd was rolled back, and the server won term 10 again. A term cannot be sealed while it runs.

**Fix.** A term that the disk notes as replaced counts as known, so the next election takes a higher one.

**Test.** `standby.Failover.ATermThatADiskNotesAsReplacedIsNotWonAgain`.
