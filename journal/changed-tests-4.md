# Tests that changed along with the fixes for End, edges and the page

Someone who had written none of these changes read every line that was changed or removed from bff3bae1 to 808a79e0. The verdicts come from reading, unless a row names runs.

| Test | Change | Verdict |
| --- | --- | --- |
| `api_standby`, "slept through an End" | The End of an empty event beside a paused partner is now 202, so it took any answer that said `ended`. | Looser: no End had to be confirmed at all. It now demands that 202 with its one hole, then a 200 once the partner wakes, and that the next event stays open at both. That story passed 10 of 10 runs, and the whole file one. Five earlier runs of the whole file, at once at a load of up to 270, did not finish in 170 s, and four had stories that failed. That is not traced. |
| `LineLoad.ASlowEncoderWhoseFramesHaveOneSize…` | It expected to fail at playing after 50 s. It now forbids that, and demands it from 70 s on. | **Looser in its aim:** the old check would still fail. A narrow line gives the same input, and its video must not pass for live. It is stricter afterwards: an age under 1 s for 5,000 frames. |
| `Merging.TheSourceGoesOn…`, now `TheSourceIsHeld…` | Its expected failure at 400 ms is gone. The bound of 530 ms stays. | **Looser in one case.** `received_input` covers a crash of the server. The hold is still lost if only `mixcast-ingest` dies, and no test shows that now. |
| `FullEdge.ThoseWhoWatch…` | None of its 8 seeds may fail, where 2 might. Its expected failure is a test of its own, on seeds 132 to 279. | Stricter. The expected failure bounds neither how often nor how much a viewer skips. |
| `OriginRestart.WithAnEmptyDisk…` | It demanded the wait that was the bug. It now demands higher numbers, and a sibling demands the wait with a copied mark. | As strict. |
| `KnownIssue.ALoneOrigin…`, now `Ranges.ALoneOrigin…` | It is plain, and checks 249 of the partner's terms in place of one. | Stricter, but only for a folder that has a stored rank. |
| `Merging.ATranscoderThatDies…` | It is plain, and demands every picture through 25 deaths. | Stricter. |
| `OddEncoders.AFileHasOnly…`, now `AFileHasEveryPicture…` | It demands 75 pictures at full size, where it took 50, and compares pixels. | Stricter. |
| `ChangingEvent` | It no longer excuses a late opening. Its sound goes through `GapFiller::play`. | Stricter. |
| `AbsentPartner.ItMayHaveGoneOn…` | It asks End's trial, since the shortcut that it asked is gone. | As strict. |
| `files_as_shown`, "changes its codec" | The file airs, where it was refused. | As strict: it demands the very bytes, their pace and the message. |
| `matchday` | Exports run beside the next match. | As strict: every export is compared, and every failure is raised. Its timing changed: a slow export no longer delays the next match's fault. |
| `event_ledger`, `ingest`, `RivalGuard.ARunThatBegins…`, `standby_health` | See [the last review](changed-tests-3.md). | Stricter. |
| `simulate-all` | One viewer may always break promise 3 in a known issue. `KNOWN_ISSUE=sometimes` takes a pass too. | As strict for a scenario of four viewers or more. Only runs that are new use `sometimes`, and they will not tell when their bug is mended. |
| Makefile, `schedule.cmake` | More scenarios, and more sanitized scripts. `Gang.ThatCameFirst…` is among the longest stories. | Stricter. Every earlier run stays. |
| `Noise.SendsTheVeryBytes…` | Its vector and the script that makes it have protocol version 6. | As strict. |
| `doubts_after_end` | It calls `has_holes` once, not twice. | As strict: that only reads. |
| `StepDown.SkipsNothing…`, `OneSeat.LetsItsHolderRewind…`, `FileTracks`, `OriginOnAir`, `Pests`, `HlsLadder`, `aging.h`, `spare_pair.h` | Code moved, or follows a new signature. | As strict, with the same seeds and assertions. |
| `stream_world`, `ladder_world`, `page_end`, `page_buffer`, `edge_cut_off`, `last_pictures` | New fields and imports for new cases. | As strict. |

`ServerWithoutVideo.GivesItsOnlyWitnessTimeToRestart` came and went between those commits. It demanded [a refusal that ended healthy players](bugs/cut-off-edge-answered-200.md), and `WaitsForSilentOrigins…` replaces it.
