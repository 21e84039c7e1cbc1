# Tests that were changed, ninth list

| Test | Change, and why |
| --- | --- |
| `ladder_page.mjs`, for `page_ladder_*`, `page_menus`, `page_memory` and `page_sound` | A frame that is decoded and then drawn is read once, not twice. Of Firefox's RGB, whose hash nothing compared, only the number's row is read. `showsRung` gets its numbers as text. The taps took more of Firefox's thread than the page did ([the figures](ci.md#the-browser-tests-on-a-shared-host)). No assertion or limit changed. |
| `Estimate.KeepsAThirdBehindAnotherProgramsQueue…`, now `KeepsAQuarter…` | It expects 0.25 ± 0.05 in place of 0.33 ± 0.1, since a viewer now [yields to a quarter](long-buffers.md). |
| `product.rtp_switch` | It also checks that a closed link leaves no read waiting. Nothing else changed. |
| `bench/soak/run.mjs` | DevTools is attached to the tab only for each sample, without Playwright's probe. Garbage is collected in the worker too, and the worker's heap counts. The verdict is unchanged. |
| `seed-3085.toml` | Stricter: it is back in `scenarios/hard`, and at 1,800 ms none of 24 shuffles may break ([a roll call](roll-call.md)). |
| `narrow-downlinks.toml` | Stricter: beside its one strict run, it runs on 24 shuffles again, with at most 6 breaks where 2f768ab7 allowed 30. We first tried a bound of 0, but **it was never quite mended**: 2 of 124 shuffles break at 7a86c480, and 1 of 124 with the roll call. It is listed as open again. |
| `product.safety_net` | It took 283 s of its 290. "A viewer goes from the net to the mesh…" moved unchanged to `product.net_and_mesh`. A new story there covers again the viewer that has no lane and gets the origin's repairs. It passed 21 of 21 runs on the programs of 7a86c480. |
| `Surplus.*` | The fixture's 5% of spares became an option with that default. A new test covers the product's default, which has none. |
| `Ushered.TheTopRungLeavesAReserveOfUpload` | The reserve is 15% on purpose, not 30. It wants 16 to 29 viewers in the top rung, where it wanted 1 to 19. Without a reserve over 30 fit. |
| The lab's page | Once it has had a picture, it speaks 2 s after the last, as `web/story.js` does. It waited 3.5 s. **That makes promise 4 easier to keep in the lab.** The checker is unchanged. |
| The lab's edge | It now has the real edge's `FeedWatch`, and so sends its streams on when it is cut off. |

## Second reading

This reading is model-made, by a reader who wrote none of the changes. It covers every line that was changed or taken out of `tests`, `lab`, `scenarios`, `fuzz`, `audit`, `tools`, `bench`, the Makefile and `.ci`
from 7a86c480 to a6638df6. No test was run for it.

| Change | Verdict |
| --- | --- |
| `ladder_page.mjs` | As strict. Planar frames are hashed whole, as before. Firefox's test has no reference hashes, and an RGB frame in any other test would fail, as it did. |
| `Estimate.KeepsAQuarter…` | Another requirement, as tightly held. It allows 0.20 to 0.30, where it allowed 0.23 to 0.43. The floor is lower on purpose, and the changelog says so. The tests of TCP's share are unchanged. |
| `product.rtp_switch`, `carry_servers`, `edge_end`, `lost_edge` | Only checks were added. |
| `product.good_guest` | As strict, though not listed above. Its stand-in decoder gained a speed, whose default is the old behavior. |
| `bench/soak` | As strict. The worker's heap now counts too. What a driver makes the tab store no longer does, and is not the page's. |
| `tests/ctest`: five slots for eight cores, and the tests of an unbroken ladder run alone | No check, limit or test is gone. **The conditions are kinder**: these tests no longer meet the chance load of others, which has found bugs before. `SharedUplink` takes three slots, likewise. |
| `Ushered.TheTopRungLeavesAReserveOfUpload` | **Its upper bound is looser**, 29 for 19, and its lower one stricter. That follows the smaller reserve, which has a price: [more viewers miss frames when half of the upload vanishes](a-full-edge.md#the-reserve). |
| The lab's page: a notice after 2 s | **Kinder to promise 4**, and true to `HICCUP_MS` in `web/story.js`. The wait for a first picture is unchanged. |
| The lab's page: `ViewerFeed`; the lab's edge: `FeedWatch` | As strict. Both now call the product's own code, and no checker changed. What comes too late is still a skip. |
| `seed-3085.toml`, `narrow-downlinks.toml`, `tools/simulate-shuffles` | Stricter. The tool may now find no break, but only for a bound of 0 and for the new run of `narrow-downlinks`, whose strict run stays. |
| `product.safety_net`, `net_and_mesh` | As strict. Every line of the old script but an import is in the three new files. Each script has its own limit of time. |
| `Surplus.*`, `product.event_report` | Only checks were added. |

After that reading, every test on virtual time got 2,400 s of wall time, where most had 300. `FullEdge.LetsNoViewerSkipInACrowd` had been stopped at 300 s beside the compilers, and passes alone in 55.
It had lost its longer limit when it was renamed. The limit only ends a hang, and no check changed.
A second reader agrees that no check changed, and that real-time tests keep their limits. **The limit is looser**: a test on virtual time that became several times slower would now pass.
