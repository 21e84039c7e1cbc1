# From the viewer to the screen

**Problem.** The page must stay within 1 s of the playback delay, through skips and restarts, and must not make the plain viewer heavier.

**Breaks.** A skip or a restart leaves a hole or a reset in the timestamps. We could rewrite them, which needs a media parser;
leave it to mpegts.js; or never show the decoder one. The last is simplest: the page's stream ends at each break, and the page
opens a new one, which begins with the last keyframe. VLC's address goes on across breaks, from the next keyframe.

**Drift.** The page keeps 0.25 s of buffer, plays 15% faster above 0.4 s, and jumps above 0.6 s.

`SECONDS_WATCHED=30 tests/product/run build bench/source_to_screen.mjs` reads the test pattern's clock from the frames that
headless Chromium shows. At 7b7314f, with 9 real viewers on loopback and a playback delay of 1,500 ms, on a 32-core AMD EPYC VM
that other jobs shared (load 30 to 40):

| run | least | median | most, ms |
| --- | --- | --- | --- |
| 1 | 1,775 | 1,910 | 1,929 |
| 2 | 1,818 | 1,835 | 1,961 |
| 3 | 1,865 | 1,882 | 1,900 |

**What it cost `mixcast view`.** HTTP has a thread of its own, which is started only when asked for. Metrics are written with
`fmt` and checked by `promtool`, which spares every viewer one more shared library. Twelve viewers of a 2 Mbit/s stream on loopback, at c1422a9
and with only this work added, three runs each in turn, on the same machine:

| | before | after |
| --- | --- | --- |
| CPU, % of a core | 1.85, 1.85, 2.16 | 1.79, 2.03, 1.87 |
| first segment played, median, s | 1.43, 1.42, 1.38 | 1.42, 1.44, 1.37 |
| peak RSS, MiB | 5.8 | 6.5 to 6.6 |
| of which its own, not shared | 1.2 | 1.3 |
| `mixcast --version`, ms | 2.6 | 3.0 |

So memory did get a little worse, nearly all of it pages of the larger program that all viewers share.

**A finding.** Segments that are published before the first standing orders come only by repair, and with uplinks of under three copies
some missed even a delay of 2.5 s. Viewers started at the first keyframe and then skipped, in 8 of 12 runs. A joiner now looks
for such a gap among all segments older than 1.2 s, and none skipped in 12 runs. The slow repair itself remains.
