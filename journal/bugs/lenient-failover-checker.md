# The failover simulator's checker excused real losses

**How it showed.** 5,500 of 5,500 schedules passed, while random faults on real processes broke a promise on 15 of 20 seeds.

**Cause.** It asked nothing of a segment whose disk was gone, and of an export only what its server had been told. It drew no disk that hangs, and no
input over 2 s late.

**Fix, in part.** Every schedule now demands two disks or a leave for each published segment. `mixcast-lab failover --harsh` also draws disks that hang
and inputs up to 7 s late, and judges exports by the archive's own proof, with no excuse (`Checkers::check_proof`).

**What it still finds** (simulated, `--harsh --seed 5000 --count 300`): 47 schedules.
- 40: an export succeeds without frames whose disks are all gone. If etcd was not wiped, its record of the leave could raise a doubt; that is not built.
- 5: an export succeeds without frames that a stopped or cut-off partner has: after a takeover by a server with late input (5033, 5073), or with an
  empty disk and a wiped etcd (5107).
- 5164: an export was out of order. That is [mended](gap-at-an-exact-splice.md).
- 5239: the modelled viewer, which looks back only 3 s, plays a moment twice. Real viewers look back 8 s.

Two excuses were too wide, as a review of the tests found. An order to go on excused one disk until the process ended; it now does so only in that term, and
until a partner has been back for 2 s. A disk that had hung was never judged again; now only an export that fails for want of its server's word need not be whole, until the
server vouches again. `Failover.TheCheckersExcuseOneDisk...` and `Failover.TheCheckersJudgeTheExport...` show both.

It still does not compare the input with the recording, since it has no model of kept input, and draws no timestamps that step back.

**Test.** `RandomFaults.BreakNoPromise`, and `KnownIssue.WhatALoneOriginPublishedWhileEtcdWasDownGoesWithItsDiskUnnoticed`.

**Found by** an outside review. **Cost.** None.
