# Four reproductions no longer reached their trigger, and one test failed under load

None hid a fault. Each script was run on 2f768ab7, with the change named here.

| Script | Why it showed nothing | Then | The project's test |
| --- | --- | --- | --- |
| A crashed primary is started after the End | It demanded a 200 from the survivor, which rightly answers 202 until that disk is back. | It holds without that demand. | `product.absent_partner` |
| A bit flips in the last commit | It needs a last commit of several segments, which is up to timing. | It held in the one run, which had two. | `Recovery.KeepsWhatLiesBehindAFlippedBitInTheLastCommit` |
| One read fails while a standby catches up | It spoiled `read`, and chunks are now read by `pread`. | It holds with that. | `Notes.WhatTheDiskRefusedToReadIsLentLater` |
| A standby with `--keep-mb` exports 30 times | On a busy machine the exports took 66 s, and outlasted its clip. | All 30 exited 0. | `Spool.AStandbyKeepsItsInputForAsLongAsTheSegmentsOfThatTime` |

**`product.api_standby`** passed 4 of 4 runs at once on three cores, and 4 of 6 with two on each core. Both failures were a 503 for a poster of 300 kB, and etcd's log says that
its request took too long. That answer is right, and the guide says to repeat the request. The test now does, for a 503 only. Five runs on one core did not finish in 200 s.

**Found on the way, and open.** The outside check's random breaks show HLS saying that the event has ended while the next is open, on 2f768ab7 too. Either a server waits 10 s for a
partner's process that was restarted at the End, and so enters the next event 12 s late. Or etcd fails just after the Begin, so that no primary can be elected. A request that is held until an End is judged so too.
Once, after two failovers in 2 s by RTMP, a chunk of 1 s was listed with 9 s, and the target duration stayed there. That is not traced, and the same seed held on 2f768ab7.
