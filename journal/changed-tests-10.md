# Tests that were changed, tenth list

First a second reading of all tests changed since b2691eab.

This reading is model-made, by a reader who wrote none of the changes. No test was run for it.
It covers every line changed or removed in `tests`, `fuzz`, `lab`, `scenarios`, `tools`, `bench`, the Makefile and `.ci`, from b2691eab to 8c902800. `audit` has none.
"Declared" means in changed-tests-8.md or -9.md. Numbers in brackets name the edits below.

## The changes

| Change | Declared | Verdict |
| --- | --- | --- |
| Hang limit on virtual time | Yes | **Looser.** 2,400 s for all, where most had 300, and the longest and the sanitized 1,200. One story needed it. An eightfold slowdown passes, and a hang takes 40 of CI's 90 minutes. [1] |
| `KnownIssue.ASuccessorThatIsRestartedAfterTheShow…`, `…AnOriginThatDiesBeforeTheShow…` | No | **Looser.** They now want `is_proved` beside a dead partner, which the new rule forbids. So they fail as expected whether or not their bug is mended. [2] |
| `KnownIssue.AFullEdgeServesEveryCrowd` | In open-bugs.md | New since b2691eab. **Looser than at 2f768ab7:** "14 are served" was a hard check on these seeds. It is now part of the expected failure, so either fault hides the other's mending. [3] |
| The two plain `FullEdge` crowds | No | As strict. |
| CI's fuzzing | In its README | Stricter by its kept corpus. A rerun searches nothing new, by design. **Looser for `mesh`:** 17 kept inputs and 15 new ones, where 10 s made 30 to 120. Its planted bug took up to 100 runs. [4] |
| `Rush.*` | Yes | Stricter for a lobby with its own bound. **Looser in reach:** `max_waiting = 0`, the default and an edge's case when short of descriptors, is no longer rushed. [5] |
| The lab's servers | **No** | **Kinder to every scenario with edges.** A datagram costs 6 µs for 11, also at the origin, and HTTPS makes 6.5 Gbit/s for 4.6. Both follow a faster edge. TLS makes 1,500 handshakes a second for 250: I found no measurement of that, and edge-rush.md has 500, and later 850, on a full core. [6] |
| `Terms.AnEndWaitsForAReplacedOrigin…` | No | **Looser:** a hole or an unheard partner will do. The export fails in both cases. [7] |
| `CutOff.AStandbyMayHave…`, `Terms.AnOriginThatLosesItsInput…` at 2 s | No | Looser by design: an unheard partner in place of a hole. The export still fails. |
| Other `standby` stories, `SilentPartner.*`, `absent_partner`, `event_ledger`, `hls_standby`, `hints` | In unheard-partners.md, the rule only | Another requirement, as tightly held or more. Success while a partner is away is no longer demanded, but that as the only doubt is. Most then demand a proof once it is back. `hls_standby` does not, and `event_ledger` widens two matches. The goodbye is gone. |
| The failover checker; `Terms.ASuccessorWhoseInputClosesAtOnce…` | No; in its bug's entry | Stricter. An unheard partner counts as a false alarm, and an expected failure became a plain test. |
| `HlsInterleaver.KeepsTheTracksInStep…` | Yes | Looser by design: a track that falls 6 s behind in mid-stream is not held to 200 ms. |
| `Ushered.ThoseWhoShareNothing…`, `UplinksThatFallTogether…` | Yes | Looser by design, for the reserve: over 20 of 60 sharers stay, where all did. Stricter for the others. The second has a richer audience. |
| `Estimate.KeepsAQuarter…` | Yes | Another requirement: 0.20 to 0.30, for 0.23 to 0.43. |
| `page_buffer`; `safety_net`, now partly `net_and_mesh` | Yes | The same checks on changed workloads: video 0.5 s late for 0.1, and two rival relays for one. A new story has the single rival, without the shedding. |
| The lab's page speaks after 2 s, for 3.5 | Yes | Kinder to promise 4, after the real page. |
| The soak | Yes | Stricter by a Chromium. Kinder by etcd's snapshot count, which the guide now asks for. |
| The schedule | **No**: list 9 and ci.md still say five slots | No check or test is lost. Kinder conditions: a browser test has a pool to itself, the five tests on a disk run in turn, and each real-time test has its own network. |
| `narrow-downlinks`, `seed-4324`, `seed-3085`, `simulate-shuffles` | Yes | Stricter. |
| The bad days | No | New, so stricter. The Makefile calls its bounds the listed damage, but `half-the-upload` may break 10% of 120, where 2 to 3% of 2,000 are listed. |
| `api_standby` | No | Stricter: no change is repeated. |
| `carry`, `Gcm`, `SctpTest`, `Pests.FalseDeadlines…`, `GoesOnWithout…`, `InputLog`, `replaced_key`, `rtp_switch`, `carry_servers`; `ladder_fuzzer` | Yes; no | Stricter. `Gcm` now calls each library, and no longer `gcm::seal` and `gcm::open`. |
| The report's table of sites | No | Gone with the feature: one test, two waits in `offices`, and the checks of `sites()` in two `Directory` tests. None existed at b2691eab. "Only the edge can report" is still checked. |
| The wire's golden record | List 8 is out of date | As strict. Version 7 has its released digest, and 8 is new. |
| `ladder_page`, `good_guest`, `Codec`, `Surplus`, other fixtures; the lab's slices, WebRTC, in-house edges, feed and traces; `bench/rivals` | Mostly | As strict. |

## The seven weakened tests of b2691eab

| Item | Restored? |
| --- | --- |
| The inverted check of `narrow-downlinks` | **Yes.** The `!` is gone, and one run allows no break. 24 shuffles allow 6, for 30. That is wide beside the measured 1 in 124. |
| `product.webkit` starts a second browser | **No**, unchanged. [8] |
| `product.carry` ignores a buffered stall | **Nearly.** It counts again, less four times what the page's timer lost. A floor for the buffer is new. [9] |
| `GoesOnWithout…` allows a stall of 10 s | **Yes:** 200 ms. |
| `api_standby` repeats changes | **Yes.** |
| Folders in memory, and shared cores | **No** for the folders: the same five meet a real fsync. **Partly** for the cores: two to four of the lighter tests share eight. [10] |
| `FullEdge`'s seeds | **Partly.** Seeds 132 to 279 and the row are back, with one check softened. [3] |

## What came of it

| | |
| --- | --- |
| 1 | The limit is 300 s again, and 1,200 under the sanitizers. **Still looser:** the other stories and the failovers have 1,200 s, and the longest stories 2,400 for 1,200. |
| 2, 7 | Restored. |
| 3 | **Not split.** Of seeds 35 to 279, one has a skip and three serve 13. Any change of the mesh draws anew, so a test that needs the skip alone would turn red after every second change. Both stay one expected failure, with their former bounds. |
| 4, 5 | Restored. A corpus that cannot be read now fails too. |
| 6 | **Open.** The simulated edge's 1,500 handshakes a second have no measurement. |
| 8 | **Open.** Without the retry, CI would fail once in seventy runs for a deadlock inside GStreamer. |
| 10 | **Open.** |
| | In the first run beside cold builds, the `join` tests that encode took up to 209 s of their 300. They now have 1,200 s. |
