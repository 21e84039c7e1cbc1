# Tests that changed after 15da49bd

A second reader who had changed none of them read them, up to 74ac8a2e, and ran none. Changes that only add assertions, or only follow an interface, are left out.

## Still weaker

| Test | Change | No longer checked |
| --- | --- | --- |
| `webkit`, since 11c9a7ac | After a hang before the first picture it starts one more browser. | That WebKit starts. Any hang is excused once, also one in the page's own script, so a page that hung in one start of ten would pass 99 runs of 100. [The hang](webkit.md) is an open bug, and the strict test fails by it. |
| `carry`, stalls | After one untraced stall, a stall counts only if under 0.5 s is buffered where the player stands. | A player that stops amid buffered video. A starved decoder is the guess, and is not proved. |
| `HlsInterleaver.GoesOnWithout…` | 14 s of input in place of 8, since [every track is now awaited](own-site.md) for 10 s. | That a lower variant which dies stalls the others for only 1 s. They now stall for 10, which keeps the recording in step. |

## Weaker, and repaired

| Test | What was wrong | Repair |
| --- | --- | --- |
| `Spool.ItHasRoomWhileTheMachineHas` | It skipped itself when `spool_room()` was small, which is the bug that it looks for. | It never skips. |
| `HlsAgreement.ServersAgree…` | It ignored the digest in every name, though only a joiner's first second may differ. | Whole names agree from a server's fourth chunk on. |
| `page_stream`, the time kept behind edges | It waited 30 s in place of 8 for the deeper buffer. | 26 s, the least that passes. |
| `hls_input`, the restart | Its clips became shorter in the commit that mended its failure, so the playlist hardly slid. | They have 10 and 6 s again. |
| `Coordinator.TheHandshakes…` | Its streams cost exactly the default, so a coordinator that measured nothing passed. | A second case has dearer streams. |
| `carry` | Its wait for a viewer went from 40 to 100 s after one failure in eight starved runs. A stall at a hole was not counted. | It waits 40 s again, so that failure can return. A hole counts. |

## As strict about a new design

| Test | Change | What went with the old design |
| --- | --- | --- |
| `Handover.BehindEdges…`, `page_buffer`, `Edges.AreTold…` | [2.5 s behind](deeper-buffer.md) with the same tolerance, after 15 s in place of 10. | The case of a page that shares nothing, which the rules no longer tell apart. |
| `ClimbGateTest.*` | Deleted with its class. `Ushered.*` paces the climbs, by [counted places](counted-places.md). | That nobody climbs while a crowd arrives, or while loans are large. |
| `LendingTest.TheLentRungRises…` | 40 captives in place of 30 keep the rung down, and 30 must let it rise. | Hosted captives had to fit in 36% of the line. Now they may take 78%. |
| `Ingesting.AStopLeavesNoBacklog…` | Its expected failure is gone, and its plain bound is exact. Another test demands that a backlog which is left is [reported](input-that-is-lost.md). | The demand for a frame that is written a minute after a stop, which has 2 s. The loss itself remains. |
| `Hls.ATakeoverThatGoesOn…`, `Hls.EachChunkBegins…`, `HlsLadder.ARungWhose…`, `EventsAtAServer.*` | They find chunks through the playlist, or send distinct packets. They demand the same bytes. | Names without a digest for chunks that a server has edited. |
| `HlsCursor.GoesByNames…` | A packager that has just begun is taken from its first segment. | Nothing. |

## As strict, or stricter

| Test | Change |
| --- | --- |
| Promise 4's checker | Its exception no longer covers a partition or a region's cut. The other checkers treat those as before. |
| `sweep --edges` | Edges are sized by the guide, and are smaller. So a seed's event is not the one that it was, and older totals do not compare. |
| `seed-2618` | Its first bound is plain again. The sum is at most 80 in 16 shuffles, in place of 950 in 32. |
| `page_ladder_mesh` | The handover has 6 s again. The failure that took this bound out was [never reproduced](bugs/page-lost-a-second-when-its-edge-died.md) on real processes. |
| `Order.ANewAudioTrack…` | At most 2 false alarms, in place of 60. |
| `Accounts.AGangWithAThird…` | The origin goes on stating, and the insider must stay one for 52 s. |
| `watch_page` | It finds a run in the archive by three segments in place of one, since some have equal bytes. All 60 must still match. |
| `Staging.AnEncoderThatWaits…`, `CpuBudgetTest.*` | They name the room and the cost that were the defaults. |
| `RateRamp.FollowsALineThatHalves…` | The tab goes on sending at its full rate, and is judged at three moments in place of one. |

The outside check of HLS was corrected too. It called a playlist's "ended" false by the time of the request, though a held request may be answered after the End.
It now judges only answers that were complete before the End was asked for, which is as strict.
