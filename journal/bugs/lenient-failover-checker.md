# The failover simulator's checker excused real losses

**How it showed.** 5,500 of 5,500 schedules passed, while random faults on real processes broke a promise on 15 of 20 seeds.

**Cause.** It asked nothing of a segment whose disk was gone, and of an export only what its server had been told. It drew no disk that hangs, and no
input over 2 s late.

**Fix.** Every schedule now demands two disks or a leave for each published segment. `mixcast-lab failover --harsh` also draws disks that hang
and inputs up to 7 s late, and judges exports by the archive's own proof, with no excuse (`Checkers::check_proof`).

**What it found** (simulated, `--harsh --seed 5000 --count 300`): 47 schedules, nearly all for [exports without what a lost disk had published](export-without-a-lost-disks-segments.md).
That is mended, and CI runs those 300. Two losses of which no trace is left are not owed: what came before a start with an empty disk, a wiped etcd and no partner, and what a replaced origin
publishes by order beyond its successor's end. A start counts as blind if the server takes its very first term, even if a viewer would have told it more a moment later.
A third loss is not drawn: an old disk is a folder that was put back, and never a snapshot of a file system. The viewer is no longer a model, but the real filter for repeats.

Two excuses were too wide, as a review of the tests found. An order to go on excused one disk until the process ended; it now does so only in that term, and
until a partner has been back for 2 s. A disk that had hung was never judged again; now only an export that fails for want of its server's word need not be whole, until the
server vouches again. `Failover.TheCheckersExcuseOneDisk...` and `Failover.TheCheckersJudgeTheExport...` show both.

Harsh schedules also compare all input that was read with the export, by a model of kept input, and draw archives that take 4 s to read, and timestamps that step back.

**Test.** `RandomFaults.BreakNoPromise`, and `HarshFaults.BreakNoPromise`.

**Found by** an outside review. **Cost.** None.
