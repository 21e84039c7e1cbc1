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

## From 60dbe49 to 346ec54

Again by someone who wrote none of the changes, and by reading. No seed was changed, and no plain test became a known issue.

| Test or checker | Change | Was the old one wrong? | As strict? |
| --- | --- | --- | --- |
| Four `OriginRestart` stories with an empty disk | The archive's commands must exit 1 | Yes: they demanded 0 though a witness proved earlier numbers | Stricter; a new folder after an end must still give 0 |
| `Hostile.PoisonThatCannotBeTraced...` | The old limit of 15 s in two of five shuffles; in each, no poison 1 s after a viewer's own alarm | Yes: it passed by luck | Stricter for each viewer, laxer on the 15 s |
| `Start.WaitingForTheLongestDelay...` | No retry once a joiner holds a picture, and a median of 1,500 ms until then | Yes: it compared two chaotic runs | Yes, but earlier retries are not counted |
| `Failover.NorDoesItForAViewer...`, a known issue | A backlog must tell its true age, and none is played over 6 s old | Yes: it demanded that a handover loses frames for all | Yes |
| `KnownIssue.AHandoverCanHappenLong...` | At once or never, and without a pause | Yes: it forbade a prompt handover too | Yes |
| `Hearsay.NumbersDoNotFallWhenAllClocks...` | Now plain; its viewer has a receipt | No: the protocol changed | Yes |
| Seven other known issues | Now plain, with the same faults | No | Yes, or stricter |
| `HarshFaults`, a known issue | Now plain, on 300 seeds, not 25 | No | No: see below |
| Failover checkers | The real filter for repeats; "no false alarm" and "input recorded" are new; an order and a hung disk excuse less | Too lenient | Stricter |
| `Harmed.*`, `Restart.AStrangersWord...`, `LastResort.ALiar...` | Each lost stretch must be named; a liar gains 2 s, not 10 minutes | Too lenient | Stricter |
| `BadInput.CheckRefuses...` | 16 trackers pass, and 17 do not | Yes: the guide needs more than 8 | Yes |
| `Kept.ALongStretchInsideAnEvent...`, new since 60dbe49 | The same gaps 40 minutes later, and an end without its time | Its commit does not say | Yes |
| `lab/run` | At a constant rate a segment is born with its own first byte | No: that source is new | Yes; other sources are judged as before |
| `simulate-all` | A known scenario may break only timing, and gets 32 shuffles to do so | It could hide a wrong byte | Stricter on what breaks; a mended scenario that still breaks now and then stays "known" |
| `product.source_to_screen` | Runs alone | No | The same limits, on a quieter machine |
| `.ci/run` | Compiles while it simulates | No | The same steps |
| `GoldenBytes`, the Noise vector, `tidy` | Version 4 has receipts; `watch` may include `media` | No | Yes; the vector was not made again |
| `product.ingest`, `standby_health`, `truth`, `Cutting`, `FeedTest`, `Proof`, `Queueing`, fixtures | Moved or extended | No | Yes |

Each test that the README's known issues name exists, and by reading each that is marked fails for the reason that it names. Only `KnownIssue.ACrowdOnSlowLines...` was run: 4,287 ms.

The outside check demands exit 0 of a lone origin's export even where a viewer or a tracker proves numbers that it lacks. There the check is wrong, and exit 1 is right.
Where no witness is left, exit 0 is right. A proposed change to the check demanded a failure there too, and was rejected.

## Objections

Those to the first range are met: the failover simulator now compares the input with the export.
Met in the second: the story of poison had lost its deadline, a blind start was excused though a tracker had named a term, and the test for two encoders left out the successor's wait. These stand:

- `HarshFaults` passes partly because it asks less. It excuses two losses, and each old disk that it draws can be told from the original. All three cases are known issues with tests, and are not mended.
- The story of poison may miss its 15 s in three runs of five, though it is said to miss them in one of ten.
- The known issue of a standby without `--tickets` has no test, and nor have the two that were seen only once.

## From 346ec54 to cf4173d

By a reviewer who wrote none of it, and by reading. Only the glutton's test was run: 3.2 streams. No plain test had its seed changed or a limit widened.

| Test or checker | Change | Was the old one wrong, or its bug mended? | As strict? |
| --- | --- | --- | --- |
| `Assembling.AMadeUpNumber...` | The sender is not believed for 5 s, and is not banned | Wrong: honest hosts send that packet while two origins overlap | No: see below |
| `Hostile.PoisonThatCannotBeTraced...` | Word for word what it first was. The check of each viewer stays | Too lenient. Its rare failure is now a known issue | Stricter |
| `Pests.OneThatTellsTheTrackersNothing...`, a known issue | 1.5 streams, not 2 | That is the ledger's own allowance | Stricter; it fails either |
| `product.srt` | The last packet is a known issue again, and the lossy line spares it | Neither: the fix was undone, since it did more harm | No, but the known issue holds that case |
| Failover checkers | Both excuses are gone. The viewer keeps receipts, as real ones do. 25 more schedules draw snapshots | Too lenient | Stricter, on the same seeds |
| The failover simulator, before 346ec54 | An origin that no viewer reaches feeds none | Wrong: its frames hid the pause | Stricter; no random schedule uses it |
| Three known issues of `Terms` | Their cases are plain, and narrower ones are expected to fail | Mended in part | Yes |
| Three `Terms.*`, `End.AnOriginThatWasPaused...` | The audience is cut off too | They passed without their fixes | Stricter |
| `Kept.ARehearsalDoesNotPass...`, `Recovery.AFloorCovers...` | The kept show byte for byte; no copy under the floor | They demanded a failure, and a stray copy | Yes |
| `Proof.AFullDiskKeeps...`, a known issue | Now plain, in `Aging`, and checks each removal | Mended; but where only the highest numbers could go, nothing does | Stricter |
| `Kept.ABacklogUnderAWrongClock...`, new since 346ec54 | Its input goes on after the clock is set right | Changed with the rule that it tests | Not shown: see below |
| Forged knocks, two of `Pusher`, a standby without `--tickets` | Now plain, with the same faults. The last also kills the origin | Mended | Yes, or stricter |
| `Seats.LatePackets...` | Now plain | Seats are capped, but not arrivals | No: see below |
| Scenarios: the gang, the crowd of browsers, a restart without trackers | Now plain, unchanged. Two gangs are expected to fail | The restart is mended. The README has what is left of the others | Yes, on one shuffle each |
| Product tests | Four cores and a network each; `product.relay` runs alone | No; a starved host is the likely cause, but is not proved | The same limits, on a quieter machine |
| `test-in-clean-root` | Checks the settings as root, and that others cannot read them | Wrong: it needed readable secrets | Stricter |

Of the three objections above, the story of poison and the standby without `--tickets` are met, and `HarshFaults` excuses nothing. These stand:

- No story has the forger that is no longer banned, which makes up both headers and rows. What it costs is not measured.
- The contract's `neighbors_max` counts arrivals, and can still pass 20. That is a known issue.
- No test has the first form of `Kept.ABacklogUnderAWrongClock...`, in which all kept input was read under the wrong clock.
- Some plain tests hold on their own seeds, but not on all: the gang broke on 2 fresh seeds of 10, poison on 5 shuffles of 240, and harsh schedules on about one in 250.
  They replay exactly, so they do not fail by chance. But any change to the mesh or the standby can turn them red.

Another such reviewer read the changes up to 9ab6ecc3, and accepted all but two. `Kept.AnOldShowThatWasOnlyKept...` had lost its half about `prune`, whose fix was undone: that is now an expected failure.
`Terms.ASuccessorDoesNotVouchWhileItStores...` had gained a cut without a reason. Its first form had never passed, since the standby does not take over in it, and so it did not reach its case.
The first case of `Kept.ABacklogUnderAWrongClock...` is tested again, and passes.

## From 9ab6ecc3 to d11e5c2

By a reviewer who wrote none of it, and by reading: nothing was run. No limit was widened and no seed dropped. The old cases whose workload or timing changed are in the first four rows.

| Test or checker | Change | Was the old one wrong, or its bug mended? | As strict? |
| --- | --- | --- | --- |
| `Terms.ASuccessorNotesWhether...` | The origin has no audience | Wrong: with one, the successor is unfit and must not act. `Fitness.AWitnessShows...` has that case | Yes |
| `KnownIssue.AServerThatMissedAllOfATerm...` | The server is ordered on. Plain with a witness, and expected to fail without | Mended in part | Nearly: see below |
| `Rerun.OneRoundOfAShortLoop...` | Now plain; its later runs have a takeover's joint | Wrong for a pair, which records that joint | For a pair: see below |
| `Restore.SoIsOneWithoutItsTimes`, `...NewestIsLostOrEmpty`, `product.watch_page` | No skip, and also without a seal; a zeroed file; the page's site is dead | No | Stricter |
| `KnownIssue.ViewersAreSentHome...`, `AnEndDoesNotWait...`, `SchedulesThatLose...` | The old cases, and three of five seeds, are plain. What is left is expected to fail | Mended in part | Yes, or stricter |
| Seed 6275, `TwoTerms.APictureThatOnlyBegins...`, `Kept.ABackupTakenWhile...` | Now plain, with the same faults | Mended | Yes; the seed must now keep every promise |
| `product.srt`, the very last packet | Now plain. "An end that never arrives is named" still checks the log | Mended, if the encoder lingers | Yes |
| `Kept.APruneLosesNone...` | Renamed, since a prune now frees that input | No | The same body |
| `Terms.ATrackerOrAViewerShowsWhatEveryDisk...` | Also demands the witness's number | It passed without its fix | Stricter |
| `make siege`, `channels+dtls` from 16 addresses | Marked as expected to fail; not in CI | Neither: it failed before | The same limits, but it does not turn red once it passes |
| The simulated etcd | A swap compares the value too | The real call now does | Yes |
| Calls of `end_event`, `Pests`, fixtures | An end has its time; a new trick; new options that are off by default | No | Yes |
| Three of `Notes`, since eb6230e | `borders().ends`, `floor()` and `add()` | No: the interface changed | The same demands |

Each test that the README's known issues name exists and is marked, though `WrongClock.*` also matches four plain ones. Each expected failure has an entry. We found no error in `SrtAsker` or its `sendmsg`.
Of the objections above, the forger now has a story, and `neighbors_max` an expected failure. These stand:

- A full SRT spool has no test. Nor had unread input at End on a pair, or at a stop; their author has since added those.
- Two plain tests, both new in this range, were removed without a reason: `NarrowLine.OrIfEachBatchPassesForAStall` (3c036fa) and `Terms.AViewerThatComesOnlyAfter...` (a7bab4f).
  Both have been put back, and pass.
- `Rerun.OneRoundOfAShortLoop...` gives a lone origin the joint of a takeover, which it never records. Its author has since given those runs a restart's joint and a lone origin's numbers,
  and it passes; that change has not been reviewed. With a restart's joint and a pair's numbers, which no origin writes, it fails. `Looping.*` has only pairs.
- The test of a missed term no longer checks that nothing was destroyed, and its first case, without an order, is in no test. Both have been put back, and pass.

## From f8ef31a to 1e3625f6

By a reviewer who wrote none of it. No seed was dropped, and no limit widened but in the first row.

| Test or checker | Change | Was the old one wrong, or its bug mended? | As strict? |
| --- | --- | --- | --- |
| The lab's check of promise 1 | A successor may go on after segments that have no `published` line | Wrong: a fault can fall between the second disk and that line | Nearly. They must be the next input, on both disks, and born within 500 ms of a fault that is no handover. `AtATakeover.*` shows each limit. Nothing checks that viewers get them |
| `product.watch_page`, `ASmallMesh...`, `SharedUplink` | Run alone, or with more cores | They time real processes, and claimed too few | The same checks, with less load beside them |
| `Ingesting.AStopWaitsForWhatIsQueued...` | A try counts only if its writer wrote within 400 ms | Wrong: it failed if the machine held the writer up | Yes: the outcome never decides a retry |
| `Ingesting.AStopLeavesNoBacklog...` | Its last frame comes after a minute, not 2 s | Wrong: a stop that was held up could pass | Still expected to fail, but only a stop that waits a minute turns it red |
| `Ingesting.AllOfABacklogIsBorn...` | New in this range; one read less | That read would now block | The same checks |
| `Kept.AFrameThatIsDatedBefore...` | Removed | Wrong: it modeled a guess. Two plain tests have the cause | Yes, but neither looks at an export |
| `Hls.NorDoesOneWhoseLastFrame...`, `Aging.ALaterShowOfAServer...` | Now plain | Mended | Yes, or stricter |
| `KnownIssue.ASuccessorWhoseInputCloses...`, `NorDoesOneThatIsRestarted...` | Plain in `Terms`, and go on to the end. An input that closes at once is expected to fail | Mended in part | Stricter: the archive must show a hole |
| `product.held_up`, `product.standby_health`, `Aging.AnOpenTermBeside...`, the missed term | More pictures, or more checks | No | Stricter |
| `Aging`, `has_holes` | Moved to headers; a joint that is off by default | No | Yes |

We found no new test that fails by chance. `product.held_up` and `product.standby_end` passed three times each, and the changed story of `product.standby_health` twice, all at once on three cores.
The others were only read, and none was run under the sanitizers.

## From 1e3625f6 to 2e2f7a65

By a reviewer who wrote none of it, by reading. Only `Straying` lost or changed lines. **Three tests are less strict, and none was wrong.**
They showed a fix, part of which was [taken back](bugs/true-breaks-were-not-counted.md). That bug is open again, and in the README's known issues.

| Test | Change | As strict? |
| --- | --- | --- |
| `EventsKeepTheirNumbers...` | With the lone show 1 or 20 hours later, the numbers are expected to be wrong in the last three of five steps | No: in 12 of 40 steps any wrong number passes. Holes are checked as before |
| `ItKeepsItsNumberAlso...` | The case of one hour is expected to fail | No. That of a week is unchanged |
| `ALoneShowThatNobodyEnded...` | At one hour the number is expected to be wrong, and holes are checked under whatever number it has. Five minutes is new, and plain | No. And its last check, an expected failure, now runs at five minutes and not at one hour |
| `hold_first` | The takeover records its witness, as a real one does | The same demands on an easier archive: a takeover without a date no longer bridges a pruned break, and no test shows that |

## 24fec39b

By a reviewer who wrote none of it, by reading.

| Test | Change | As strict? |
| --- | --- | --- |
| `PartingTest.ACopyThatStops...`, now `APartnerThatIsSilent...` | No piece comes before the silence. It is still expected to fail | Yes: the same demand and time, for the case that is still open. The old case is now met by a failing export, not by a longer wait, so the old test could not show its fix. `Kept.ACopyThatBreaksOff...` does, for the courier only: it does not cover that a server sends marks first at End |
