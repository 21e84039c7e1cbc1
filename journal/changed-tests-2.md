# Review of the tests that changed after 014d2145

Each part was judged by a reader who wrote none of its changes.

## Ingest and dating (read, not run)
Every changed old test is as strict as before, or stricter, and all are listed. Four expected failures became plain tests with the same or tighter limits.
- `FramesOfEverySize` no longer has a one-byte NAL unit, which is no legal slice.
- End now waits only for a writer that has announced itself and is runnable. The old expected failure had no writer at all, so a silent pipe from another program is not covered.
- The new `LagWatch.ASourceThatHasSlowlyLostTime…` had its limit raised from 5 s to 10 s after one seed failed. It therefore records what the code does, and is no independent bound. The journal says so.

## Stream reader and HLS (read, not run)
Old tests keep their assertions. The one changed value, a chunk of 2.000 s for 1.533, is right for four pictures 0.5 s apart. `site_fuzzer`'s fixture got chunk marks, which is harmless and unlisted.
- Weaker, and unlisted: `HlsNumbers.ServersAgree…`, a new test, was narrowed after it landed. It had any keyframe interval up to 8 s, with scene cuts and reconnects at any time. Now long intervals are whole seconds, and the first interval has no cut or reconnect. A sibling now asserts that the target duration grows in a live playlist, which RFC 8216, 6.2.1, forbids. That is a deliberate trade (Chromium fails on a chunk without a keyframe), and belongs among the open bugs.
- The packing test removes repeated packets and zeroes a cut first AAC frame before FFmpeg judges a joiner's stream. That is sound for judging mixcast's bytes. But it shows that an FFmpeg-based player can lose up to 8 kB of audio at such a join, and it finds the frame with the reader under test.

## The archive and kept input

Read, not run, by someone who did not write them: the changes to old tests in a675448b, e0b70622 and b4772288, and the net change of `lab/failover`. No limit, timing or seed was loosened to make a test pass.

**Stricter.** Every expected failure that was touched in `stray_test`, `retention_test`, `marks_test` and `long_run_test` is now a plain test with the same expectation.

**As strict.**
- Three removed `Kept` tests have counterparts with the same assertions in `WholeInput`: `NothingIsWritten...`, `ALoneOriginRemoves...` and `AFileIsCopiedWhileItGrows...`.
- `WhatGivesWay...` uses a longer show, and still expects two files and one named hole.
- `check_input` owes the same frames as before. It gives the editor whole inputs, as servers now keep them.

**Dropped by design.** Five checks that published input is deleted went, since a standby now keeps every byte. Where those tests checked an export, they still do. Disk use is covered instead by `WhereRoomIsShort...`.

**Weaker.**
1. `Aging` and `Straying` now store format 4. Their plain assertions used to test the inference of events from numbers, which older archives still need. For that inference those cases no longer run, though `Proof.*` and the released archives cover part of it.
2. `WhatAServerThatMissedTheEndHasKept...` has no counterpart in which a server restarts and the End arrives before the copy. The state that it tested is gone, so the risk is small.
3. `ACopyThatBreaksOff...` lost the half in which the sender no longer has the files, and the export must then succeed again. `ALostFileFails...` is named as its replacement, but has no broken copy.
4. `check_input` used to join scraps with a little context. Nothing in the random failovers now joins input that `Thinner` has reduced.

**Not listed.** `cut_queue_test` and `TheRestOfABacklog...` stamp their cuts with sources, and `pair.mjs` takes a file name; their assertions are the same. `APartnerLearnsOfWhatWasLost...` now also removes the partner's `.owed` mark, which makes it stricter.

## Review of the changed tests of joining (read from the diffs, not run)

**Stricter.** Eight expected failures in `seams_test` and `loop_test` are now plain tests, with the same or a stronger assertion. The tidy rules only gain `origin/join`, with its ban on I/O. That and a mechanical change in `packing_test` are not in the author's list, and are harmless.

**Weaker, and disclosed:**
1. `TwoMuxers.OverRtmpTheTimestampsHaveOtherStartsToo` moved its takeovers from pictures 48-53 to 58-63. That changes a fault test's timing, and nothing replaces the old range. It should keep 48-53 too, and demand there that the export is exact or names the seam.
2. `LoopedSound.WithTwoMuxersOnlyWhatTheSeamRepeatsIsLeftOut` by RTMP no longer demands that no audio is lost, except at one seam. It demands that the seam is named. Any loss now passes; a bound of one round would restore a limit.
3. The expected failure for a still picture in silence lost its assertion on the length. Its successor asserts only "not proved", so the wrong length has no test and no bound, and should stay among the open bugs.

**As strict.** Three splices expect "likely" for "exact" with the same bytes; users get a named seam where they had none. `SoundAhead.NoLoss…` allows a lead only if it makes the audio exactly whole.

## Changed tests and checkers of the ladder, the mesh and the edges

Read from the diff of existing files, by someone who wrote none of it. Nothing was run, and new files were not read. No old check has become weaker.

| Change | Verdict |
| --- | --- |
| Promise 1 compares the played rung's version | As strict with one quality. A rung that was never published counts as wrong bytes, and a change of rung away from a switch point is a new violation. |
| `is_excused` is rewritten | The spans are the same: failover, outage, overload and its aftermath, and overload less the delay. |
| Promise 3 leaves out empty versions, and excuses a narrowing | As the contract says. Neither applies to one quality without `narrow`. An unplayed segment is judged in the last played rung, and a switch point always counts. |
| `RateRamp`, one late echo | Stricter, and no longer an expected failure. |
| `OriginPolicy`, a root's queue | The same assertion, on the field that now holds the distance. |
| The Noise vector and the golden bytes | They follow protocol version 5. The older golden lines stay. |

One risk: `Accounts.TheOriginsStatementsCostLittleMore…` is new, and compares CPU times (a factor of 30), so a busy machine's caches can move it.

## The page and its player: review of the changed tests

Read from the diff; no test was run for this review. No limit was raised, and no story was removed.

| Test | Verdict |
| --- | --- |
| `player_parts`: the header fuzz | Stricter for the demuxer, which may no longer throw. **Narrower** for the Media Source path: the damaged bytes used to pass `TablesFirst`, and its successor `Remuxer` gets none. |
| `player_parts`: tables at the front; other codecs | Stricter: all packets are compared, and there are two more codecs. |
| `player_parts`: the noise has `seed=1` | Not listed by its author. Each run now has the same audio where it had a fresh one. No assertion changed. |
| `watch_page`: exact bytes | As strict: the same 60 hashes, taken nearer to the player, with a deadline. |
| `watch_page`: who is said to be served | It now waits for the state instead of reading it once, so a wrong label that passes is not caught. It also demands that the phone's mesh plays. |
| `watch_page` without UDP, and losing UDP; `hls` with a ticket | The assertions stand, but these pages can now play from the HTTP stream, so they no longer show that a WebSocket tunnel works. The new title of the second was not listed. `own_site`, with tickets, still needs the origin's tunnel. None of these demands a relay's. |
| `hls`, `true_picture` | As strict. They block `/stream/` to reach HLS. A stranger's site may be asked only for the verified stream. |
| `page_end`, `feed_test`, `fan`, `bad_input` | Only stand-ins, an exact new value, or more checks. |

## Review of CI's changes (tests/ctest/schedule.cmake, tests/CMakeLists.txt, Makefile, .ci/run)

Read from the diff, with `ctest -N` for the counts.

- **Every test still runs in the plain build.** Of 2,177, the virtual pass lists 1,874 and the real-time pass 303. No plain test has the label `long`. No timeout has grown. The saved simulations and 10 s of each fuzzer still run.
- **The sanitized pass in CI is weaker, on purpose.** It leaves out 13 long stories, 20 batches of random failovers, and the scripts true_picture, player, fan and own_site. `make sanitize` still runs them. The package script has no sanitized run.
- Four scripts that ran alone now run beside others, on 8 or 12 pinned cores. Their limits are not changed here.
- **`make tidy` is weaker.** It checked all of src and lab, and now skips the 1,143 entries of tools/lint/exempt.txt, also where such a file has been rewritten. It was not in CI before. After this review it checks them all again.

## After the review

The takeovers at pictures 48 to 53 are back in `TwoMuxers`, where the export must be exact or name the seam. At 014d2145 it was always exact there.
`LoopedSound` bounds its loss again. `ServerTest.OutOfFileDescriptors…` gained a second request before its limit is lowered, which another reader found as strict.
