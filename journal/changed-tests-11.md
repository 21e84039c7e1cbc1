# Tests that were changed, eleventh list

A second reading of the changes from 8c902800 to 6391f324.

This reading is model-made, by a reader who wrote none of the changes. No test was run for it.
It covers every line changed or removed in `tests`, `fuzz`, `lab`, the Makefile and the contract. `audit`, `scenarios`, `tools`, `bench` and `.ci` have none.
"Ordered" means that the owner asked for the new behavior. "Declared" means that its author listed the change. Numbers in brackets name the edits below.

| Change | Ordered | Declared | Verdict |
| --- | --- | --- | --- |
| `TheStreamHasItsRateBack…`, `AStreamAloneKeepsItsRate…` with 25 ms and one link | **No** | Yes | **Looser.** Both cases failed and were removed. Alone, the path must keep 67% of the stream, for 99%. That lanes return after an upload (97%) is no longer checked there. `SharedLine.KeyframesThatOverflow…` checks the video, at 70% of the line and not at 80%. [1] |
| `Bottleneck`, and so each check of TCP's half | Yes | Yes | Looser by design. Bounds, seeds and CUBIC are the same, but every lane now has another way, and the test's own model moves it. The whole mesh is checked for moved lanes, and not for TCP's share. |
| `GuardedLink` | Yes | Yes | Stricter. The same three bounds hold for lanes that are not asked to move, and all six must stay granted. |
| `carry_peers`, second story: 1,500 kbit/s for 2,500 | No | Yes | As strict. The old set-up could fail before the fault began. Checks and limits are unchanged, and the origin has less room after the kill. |
| `WhipReceiver.ALastPictureThatIsCutShort…` | **No** | Yes | **Looser.** It now demands that this is no loss, so End is 200. It was only a line in the log before, and no test reads that line. [2] |
| `aging.h` | **No** | Yes | **Looser in reach.** The assertions stay, but on ids of format 4. `Aging` and `Straying` never meet the ids that `origin` now writes. [3] |
| Hang limits | No | Yes | Stricter for most: 300 or 1,200 s, for 2,400. Four `join` suites went back to 2,400, for a measured 209. They, the plain stories and the longest have more than at b2691eab. [4] |
| `Numbered.ALongBreak…`, `…ALeapIsKnown…`, `EventIdentity.AnOriginThatStaysUp…` | Yes | Yes | The opposite requirement, as tightly held. A leap of the clock can now part an event that format 4 began. |
| `received_input`'s released log, `ReleasedArchive`, the lab's copy of a disk | Yes | Not the lab's, nor the exit code's rule | The same bytes. A copy is first made to stand for its original, and `HotCopy.*` checks plain copies. An unheard partner now counts as exit 1, as in the program. |
| The lab ignores `inherited` lines | Yes | Yes | As strict for all earlier lines. It does not check the new ones' sizes and hashes. |
| `lost_input`: three stories also have a small disk | Yes | **No** | As strict. A small memory alone must now lose nothing, in two new stories. |
| `replaced_key`: the order of two files | No | Yes | As strict. The kernel's events replace times of birth, which could be equal. |
| Five `HlsCursor` tests, now `HlsFollower` | Yes | **No** | Each has a successor that checks what is recorded, and 300 seeded runs are new. The count of missed segments and the flag of a restart are no longer checked. |
| `loader_parts` | Yes | Mostly | Stricter for bytes. Looser by design for savings: a tie takes two segments, and a request waits only beside a full flow of pictures. In one new story the video gained a query, in place of the case without. |
| `hls_fuzzer`, `kept_fuzzer` | Yes | Yes | Looser as their fixes need: `add` may name a loss, and any `.owed` file may lie in the data folder. `hls_fuzzer` reaches more code. |
| Three `KnownIssue`s of `standby`, `Terms.AnEndWaitsFor…`, `Rush`, `own_player`, `mesh_fuzzer`, `fuzz/run`, `fuzz/unpack` | By the last reading | Yes | Stricter. |
| `WholeInput.AnExportNamesABlindStart…`, `LogRest`, `WhipSession.AnotherConverter…`, `carry_access`, `EventReport` | Yes | Mostly | Stricter. |
| The goodbye's mark, the log's words, the chunk's format, the wire's record, the Noise vector, other fixtures, the lab's transfers and pauses | Yes | Mostly | As strict. Only the unreleased version 8 has another digest. The lab's additions are off by default. |

No plain test became an expected failure. The four new expected failures are new tests.

## The contract

No promise is weaker than at b2691eab. Unheard partners, ladders and the loader's addresses are worded more strictly.
An `inherited` line repeats `published`, perhaps for a number that was announced and pushed before. A checker that wants each number once must skip it.
Yielding to TCP, which the guides promised and the contract does not, now holds only where a lane has another way. That was ordered.

## What came of it

| | |
| --- | --- |
| 1 | Both bounds are back, as expected failures beside the hard floor: 0.75 for 0.99, and 0.72 for 0.97. **So two checks that passed are now expected to fail.** They passed only by the pacing that starved the only path. |
| 2 | **Kept as a warning.** A publisher's own DELETE ends its stream, and a browser often sends it inside a picture. A mark would fail plain use by chance. The log's line still has no test. |
| 3 | Both run for format 5. Nine stories are skipped there, which part shows by a break alone. |
| 4 | Done. |

Nobody else has read the changes after 6391f324.
