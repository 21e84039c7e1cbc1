# Review of the tests that were changed

Every test and checker that lost or changed a line between 4699904 and 60dbe49, judged by someone who wrote none of the changes.
The review was by reading; nothing was run. No test of 4699904 was dropped without a replacement, had a limit widened or a seed changed, or became a known issue.

## Replaced or changed

| Test or checker | Change | Was the old one wrong? | As strict? |
| --- | --- | --- | --- |
| `OriginRestart.WithAnOldDisk` | `export` and `list` must exit 1; `--accept-holes` gives 0 and the same bytes | Yes: it demanded 0 with a known hole | Stricter |
| `Exporting.SaysHowToGetAReplacedVersion` | Its archive has a stored end | Yes: a pair's archive without one may not succeed | Yes; a new test demands that failure |
| `Recorded.NamesDamageThatMayHoldAnExcerptsEnd` | The missing end must be named too | Incomplete | Stricter |
| `Recorded.ReadsAChunkOfTheFirstFormat...` | Chunks end in `-3` | No: the format changed | Yes |
| `OriginRestart.WithATornLastRecord` | Tears the last chunk, not the folder's first entry | Yes: that may be another file | Yes |
| `Editing.MissingSegmentsAreHoles...` | Lost its line on `Hole::at_restart` | The field, an excuse, is gone | Yes |
| `DyingDisk` | Does not count syncs of folders above the test's own | No: those syncs are new | Yes; their failure is not tested by it |
| `lab/run/disks.cpp` | `--accept-holes` after an old **or empty** disk | Yes, as `WithAnOldDisk` | Yes: each segment that is owed is still compared |
| `Ingesting.WhatCameBeforeBadInputIsKept` | Two tests: junk is skipped, and a read error ends the input | Yes: it demanded that junk stops the show | Yes |
| `HandshakeFilter.*` | An IPv6 site is a /48; a second kind of handshake | Yes, for the /64 | Yes, since the ordinary handshake was put back |
| `product.ingest` | The wrong SRT passphrase is made by replacement | No: the address changed | Yes |
| `Siege.AServerIgnores...`, `ItsReceiversAreStillAnswered` | A crowd's load joins the pings | The first: it demanded that one neighbor can feign a siege | Yes; the load is injected, not sent |
| `Fetching.BehindAFullDownlink...` | The same packets within five rounds of 20 ms, and each burst is bounded | Yes: it demanded the burst that kept a short buffer from catching up | Yes |
| `TwoTerms` | Runs to 30 s, not 20 | No: new cases lag by 8 s | Yes: the first frame played is judged |
| `FeedTest` | Reads a segment's last byte, since pages get a label | No: the format changed | Yes, since a check was added that players get none |
| Twelve cuts in `Failover` stories | Also close the new detour for copies | No, but TCP alone no longer keeps copies away | Harsher fault, same assertions; `TwoDisks.*` cut TCP alone |
| `Failover.ASegmentThatGoesWithItsOnlyDisk...` | Waits 800 ms, not 200 | Yes: it needed a segment published from one disk without leave | Yes; `TwoDisks.WhatWasPublishedOutlives...` has the old 200 ms, and allows no loss |
| `Failover.ACopyThatCouldNotBeStored...` | Strikes at the first stored segment, and cuts heartbeats | Its trigger now comes after the copy | Yes |
| `Failover.TheCheckersNoticeEachSabotage` | "Moment once" has a story of its own | No; it rested on one seed in a hundred | Yes, and it has a control |
| Failover checkers | "Two disks" and "export proved" are new; only published segments count as destroyed | Too lenient | Stricter, with the gaps below |
| Failover simulator | Publishes after clearance, and can hang disks; the 300 seeds draw the same faults | It follows the real loop | Yes |
| `ViewerJudge` | A ban fails a run without attackers | Too lenient | Stricter |
| `GoldenBytes` | Version 4; older digests stand | No | Yes |
| `tidy` | `relay` may include `media` | No | One more downward arrow |
| `product.standby`, `random_faults_test`, `probe.mjs`, `Tickets`, fixtures | Moved, renamed or extended | No | Yes |
| `product.true_picture`, new since 4699904 | Waits for an age of 4,900 ms, not 5,000 | No: the page now stays within 5 s | Its limit of 6 s stands |
| `Clock.IsAskedForAgain...`, `Ending.ATrackerThatMissedIt...`, `Failover.AStandbyWhoseInputEnded...`, new since 4699904 | Rewritten or extended | The first two passed without their fixes | Yes |

## Expected failures

By reading, each of the 13 tests marked as a known issue fails for the reason that it names.

## Objections

The review objected to two wide excuses in the failover checker, to known scenarios that could hide a wrong byte, and to strict checks that CI did not run.
Those were met afterwards, and the Noise vector was made anew for version 4; nobody has reviewed these later changes. One objection stands:
the failover simulator does not compare the input with the recording.
