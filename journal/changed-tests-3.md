# Tests that changed along with the fixes for events, exports and tickets

Someone who had written none of these changes read their diffs.

| Test | Change | Verdict |
| --- | --- | --- |
| `Proof.WithPartnersTheEnd…`, `WholeInput.AnExportNamesABlindStart…` | They demand a doubt where they had demanded none. | Stricter. |
| `AnEventThatABlindServer…` | It is no longer expected to fail. | Stricter. |
| `RivalGuard.ARunThatBeginsAtOnce…`, `TwoLoneOrigins…` | They demanded opposite things, and are one test. | Looser: it lost the case without any tracker's answer, and allowed a hold of 250 ms for 150. Both are back. That a run is held at all is the fix's cost. |
| `export`, `ingest` | Exports fill gaps with silence, and both had come to accept any. The first compares each frame again, and the second allows silence only between encoders. | The first is as strict. The second was looser: it counted the silences, and took them anywhere. Each must now lie exactly where the encoder changes. Only `ChangingEvent` checks their length. |
| `ChangingEvent` | It accepts exit 0 for a rung that begins 1 s late, as 45bcb271 did. | Looser. That hid lost pictures in mid-event, so it now demands the exact count. That step is stricter: the upper limit that it widens is covered by the exact count wherever the export succeeds. A named rung may still begin late, as docs/archive.md says. |
| `page_buffer` | A joiner begins in the lowest rung, and a new case has it climb. | As strict. |
| `standby_health` | Its exports have no `--accept-holes`. | Stricter. |
| `simulate-known` | Only promise 3 may break, for at most a quarter of the viewers. | Stricter. |
| The longest simulated stories | Their guard against hangs is 1,200 s, since they run beside the compilers. It was 300 s. | As strict. They run on virtual time, so the guard judges nothing. |
| `last_pictures` | Its first form tried up to 12 times. It runs once, and lets a slow transcoder join at a later keyframe. | Stricter without the retries. It does not judge the rung's start, and its end is exact. [It needs idle cores, and an End at once](bugs/a-rungs-last-pictures.md). |
| `event_ledger`, "a match that nobody could publish" | Its first End may be a 202 that names a silent partner. | Right by docs/api.md, and the later 200s and exact exports stand. It was looser in taking any state and other holes too, and now takes neither. |
| `Pests.FalseDeadlinesDoNotSlowTheMesh` | None. | Its bound, twice the time in peace, holds by its seed. It stays, and a sibling goes through seeds 2 to 8 until one fails it: an expected failure, bounded at four times. It finds 3.4. |

## Older tests that had become weaker

| Test | What it had lost | Now |
| --- | --- | --- |
| `edge_ladder` | A small screen plays only its best rung. | `Edges.ASmallScreenThatComes…` demands it on 16 simulated seeds. The real test stays looser: its strict form passed 24 of 24 runs on a busy machine, so its one old failure is still not traced. |
| `ProcessMode.PagesPlayALadder…` | Under 90% comes by HTTP, and viewers upload over 20%. | `Pages.CarryALadderForEachOther…` demands both of the same event, simulated. Twelve shuffles gave 64 to 82%, and 22 to 38%. |
| `HlsNumbers.ServersAgree…` | Any keyframe interval, and cuts in the first. | `HlsAgreement.*` has the first form's events, and the servers agree on all. The target duration grows on 12 of 20, which is an expected failure, bounded by that count and by the keyframe interval. |
| `standby_health`, "only tells latecomers" | The case with etcd. | It runs both ways. With etcd, a wait for the `.reached` note timed out in 7 of 12 runs, since a server that follows its partner may write none. So it also takes that as a sign, and its assertions passed 20 of 20 runs. |
| `gang-third.toml` | It had to pass one shuffle. | `Gang.ThatCameFirst…` runs 32. One fails, as expected. At most three may, each only by promise 3 and for at most four viewers. |
