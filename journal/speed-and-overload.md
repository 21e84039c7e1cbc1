# The work on speed and overload, which has not landed

It is 64 commits on 61423052, in the branch `speed-and-overload` and in [one patch](unlanded/speed-and-overload.patch). `git am --keep-cr` of the patch gives the same tree.
It has its own journal, tests and documents. When it lands, delete this file and the patch.

## Why it is not in main

CI failed on its last code, 8c35f54f, in `sanitized.product.ingest`, and no time was left for another run.
That failure is not the branch's. The test's clip differs on each run, and this one's last picture filled its TS packet exactly, as about one in 184 must. The export then encodes that second anew. With the same clip, main's programs fail in the same way.

## What it holds

- The four HLS regressions in [the open finds](open-finds.md), most other HLS rows there, a standby's last second and early sound, and the export's check of its own frames.
- `guard.patch` and `frame-check.patch`.
- One order of need for all that an edge sends, bounded requests, a lead-in for returning pages, half the page's code, and a shorter tail of decoding.

| Real clients on twelve edges, one run each: b2691eab → the branch at 8f840a6a | Broke promise 3 | Bad minutes | Start p99 |
| --- | --- | --- | --- |
| The arena, 4,520 | 101 → 5 | 18 → 3.5% | 13.3 → 2.9 s |
| With a failover, and a region cut off | 236 → 46 | 54 → 3.8% | 9.9 → 3.2 s |
| Twice the crowd, and half of the edges die | 2,743 → 196 | 55 → 12% | 36.7 → 20.1 s |

Against 61423052 it costs 7% of the simulated arena's bitrate. Its `where-the-time-goes.md` has the whole tables, and what is still missed.
