# A crowd of browsers overflowed the trackers' lines

**How it showed.** 2,000 simulated viewers came in 20 s, nine in ten of them browsers. About 1,100 had no picture after 15 s.

**Cause.** Nothing counted the whole line. Once it overflowed, every handshake repeated itself, and it never drained. Browsers that were in kept asking for candidates, since
calls by way of a new neighbor failed for want of credit, and each of a browser's connections asked the tracker for its address.

**Fix.** [The tracker meters its port](../../docs/spec/page.md#data-channels), and what no joiner waits for gives way. A browser that is in asks seldom, and takes its address from a native neighbor, until a call fails
by that one's word. An introducer pays for a first call with padding, so the bound on amplification stands. A waiting phone keeps its links for 6 s. A joiner that was told to wait no longer says that no tracker answers.

| The first 36 s, seed 201, simulated | Broke promise 3 | A tracker's peak, of 312 kB/s |
| --- | --- | --- |
| All STUN from the tracker (70 kB/s of it) | 108 | |
| **STUN from neighbors** | 0 | 415 kB/s, and over the line for 6 s |
| The same, with 2 s before a second tracker is tried (left out: a dead tracker would cost that too) | 0 | 320 kB/s |

Two fresh seeds, 301 and 302, also kept every promise in those 36 s. Their last viewers played after 12.8 and 14.4 s. `browsers.toml` whole was not run.

**Faster crowds still break promise 3.** With one such tracker, 148 of 1,000 that came in 5 s had no picture after 15 s, and 350 of 1,500 in 10 s (simulated, one seed). Its line carries only so many handshakes and calls.
`scenarios/known/browser-rush.toml` is expected to fail.

Refusing joiners at the least line's pace was not built: a tracker is not told its uplink, and a wide one would be held to some 50 joins a second.

**Test.** `scenarios/browser-crowd.toml`, which was expected to fail; `Load.WhatNoJoinerWaitsFor...`, `Switchboard.ANativeNeighborTellsOurAddress...` and `Switchboard.TheFirstCall...`.

**Found by.** An independent tester, who also wrote most of the fix.

**Cost.** The margin is thin: half played after 6.4 s, the last after 13.9 s, and 89% were told to retry. While the line is short each ledger hears only its own browsers, and a crashed
viewer's ticket is held for up to 42 s.
