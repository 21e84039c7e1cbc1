# The failover simulator's checker excused real losses

**How it showed.** 5,500 of 5,500 schedules passed, while random faults on real processes broke a promise on 15 of 20 seeds.

**Cause.** It asked nothing of a segment whose disk was gone, and of an export only what its server had been told. It drew no disk that hangs, and no
input over 2 s late.

**Fix.** Every schedule now demands two disks or a leave for each published segment. `mixcast-lab failover --harsh` also draws disks that hang
and inputs up to 7 s late, and judges exports by the archive's own proof, with no excuse (`Checkers::check_proof`).

**What it found** (simulated, `--harsh --seed 5000 --count 300`): 47 schedules, nearly all for [exports without what a lost disk had published](export-without-a-lost-disks-segments.md).
That is mended, and CI runs those 300. The viewer is no longer a model, but the real filter for repeats.

For a while the checker then excused two losses, and drew no snapshots. The excuses are gone, and [those losses are mended](exports-that-asked-no-witness.md) as far as anything can show them.
**No fix is possible** where all that the servers, etcd, the trackers and the viewers hold is also what a harmless past leaves, whose ended event must export:

- A snapshot of a file system is the disk of a crash at that moment. So what was published after it is gone unseen, if it reached no partner, no etcd, and no tracker or viewer that is still there
  (`KnownIssue.ASnapshotOfAFileSystem...`, and about one schedule in 300 of `--harsh --snapshots`).
- With an empty disk, a wiped etcd, no such witness, and a partner that has lost its disk too or stays away until End, the event is one that began then.
- An origin that is cut off from everybody and ordered on is, to its successor, one that was killed. That shows once it is back, [which End does not always wait for](end-hid-what-an-order-published.md).

An origin that no viewer reaches does not feed the simulator's viewer. That asks more, not less: only two hand-written stories set `unreached`, never a random schedule, and one of them limits
the viewer's pause, which frames from that origin would hide.

Two excuses were too wide, as a review of the tests found. An order to go on excused one disk until the process ended; it now does so only in that term, and
until a partner has been back for 2 s. A disk that had hung was never judged again; now only an export that fails for want of its server's word need not be whole, until the
server vouches again. `Failover.TheCheckersExcuseOneDisk...` and `Failover.TheCheckersJudgeTheExport...` show both.

Harsh schedules also compare all input that was read with the export, by a model of kept input, and draw archives that take 4 s to read, and timestamps that step back.

**Test.** `RandomFaults.BreakNoPromise`, and `HarshFaults.BreakNoPromise`.

**Found by** an outside review. **Cost.** None.
