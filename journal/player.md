# From the viewer to the screen

**Problem.** The page must stay within 1 s of the playback delay, through skips and restarts, and must not make the plain viewer heavier.

**Breaks.** A skip or a restart leaves a hole or a reset in the timestamps. We could rewrite them, which needs a media parser;
leave it to mpegts.js; or never show the decoder one. The last is simplest: the page's stream ends at each break, and the page
opens a new one, which begins with the last keyframe. VLC's address goes on across breaks, from the next keyframe.

**Drift.** Through mpegts.js, which is now the fallback, the page keeps 0.25 s of buffer, plays 15% faster above 0.4 s, and jumps above 0.6 s.

`SECONDS_WATCHED=30 tests/product/run build bench/source_to_screen.mjs` then read the test pattern's clock from the frames that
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

## Through WebCodecs

**Problem.** Once viewers chose their own delay, the page was most of it: mpegts.js and RTMP's remuxer added 300 to 400 ms to a
viewer that played at 180. The goal was 100 ms, with sound within 60 ms of the picture.

**Shape.** The viewer owns the playout clock, and the page only follows it (`web/player/clock.js`). The demuxer is our own, because
mediabunny's holds three frames, which is 100 ms. Sound is scheduled end to end, and bent by splicing out or repeating one period.
Changing its rate would be simpler, but the viewer's 8% is more than a semitone. Sound is what limits the delay: it rides with the next
frame (up to 33 ms) and needs the loudspeaker's 36 ms, so it is allowed to lag by 40.

**Fewer glitches** is a reserve of 1.5 s in the page. A least delay in the viewer (`--min-delay-ms`) does nearly the same, but would need a way to steer the viewer
from both kinds of page, and does not cover the browser's own hiccups.

`bench/source_to_screen.mjs` sends 720p30 over RTMP to nine viewers on loopback. What the screen adds to the age at which the viewer plays,
median, one or two short runs for each step, on a shared 32-core AMD EPYC VM:

| Step | Adds, ms | |
| --- | --- | --- |
| WebCodecs, waiting for the latest frame of the last 2 s | 181 | Over UDP it was 118, which pointed at the ingest. |
| Our own remuxer for RTMP | 144 | FFmpeg holds a frame until it has a later one of the other track, and no option stops that. |
| The picture covers three frames in four; sound may lag 40 ms, not 30 | 114 to 120 | With 3 or 4 holes in the sound a run. |
| Each hole widens the sound's margin | 120 to 130 | 1 or 2 holes. |
| The viewer wakes exactly when a segment is due | 128, 134 | Against 129 and 124. Dropped. |
| RTMP is acknowledged at once | 89, 99 | Against 130 and 120. Nagle's algorithm had met TCP's delayed acknowledgement. |

Three runs of 60 s on an idle machine, at 5d8688b, then gave **114, 118 and 123 ms, with 2 to 4 holes a minute**: a miss. The cause was the
benchmark's encoder. With both sources in one filter graph, FFmpeg held every other picture for 33 ms. An encoder that does that still costs this much.
With two inputs it sends them evenly:

| Idle 32-core AMD EPYC VM, in turn; medians of three runs | 0e5c83c, 15 s | bfe94b2, 45 s |
| --- | --- | --- |
| Source to screen, ms | 2,184, 2,178, 2,171 | **279, 269, 282** |
| The viewer plays at | 1,800 | 194, 191, 188 |
| The screen adds (most) | 384, 378, 371 (385) | **82, 79, 92** (109) |
| Sound after picture (range) | not measured | 31, 32, 28 (14 to 46) |
| Holes in the sound | not measured | 2, 0, 0 |

These are on loopback, where the mesh adds no distance.

Headless Chromium has no screen or loudspeaker. A picture counts as shown one refresh after it is on the canvas, and sound when the audio
context says so. Firefox and Safari are not measured. "Behind live" on the page leaves out the encoder, which it cannot know: 20 ms here.

**Encoder settings.** Three runs of 15 s each, in turn, with the uneven encoder, at a load of 25 to 60. The viewer played at 130 to 440 ms.

| x264 `veryfast`, 4 threads | Adds, median, ms |
| --- | --- |
| `-tune zerolatency -g 30` | 121, 98, 111 |
| and `-bufsize 600k` | 116, 105, 108 |
| and `-g 250` | 96, 107, 125 |
| and `-bf 2` | 205, 242, 270 |
| and SRT | 218, 248, 260 |
| and mpegts.js | 326, 361, 317 |
| and fewer glitches | 1,612, 1,623, 1,615 |
| no tune, `-bf 0 -g 30` | 568, 602, 579 |
| no tune, `-g 250` | 745, 775, 794 |

Keyframes matter in the mesh, not on loopback. Simulated `homes.toml` with 500 viewers and no fixed delay, seeds 1 to 3, at 877aca8. That mesh
broke a promise in each of these runs, so they show only the direction and rough size.

| Interval, s | Weight | `play_p50_ms` | `start_p50_ms` | `decode_p99_ms` |
| --- | --- | --- | --- | --- |
| 1 | 6 | 755, 828, 706 | 1,110, 1,332, 1,097 | 607, 760, 598 |
| 1 | 18 | 869, 917, 852 | 1,614, 1,890, 1,729 | 715, 817, 736 |
| 2 | 6 | 934, 979, 861 | 1,447, 1,620, 1,354 | 794, 926, 773 |
| 2 | 18 | 1,147, 1,093, 1,016 | 1,655, 1,712, 1,641 | 987, 970, 893 |
| 8.3 | 18 | 1,434, 1,552, 1,377 | 6,120, 4,869, 5,887 | 1,442, 1,473, 1,290 |

**Under load.** The test that no picture is older than the delay plus 1 s had failed once in 11 runs, under the sanitizers on a loaded machine. We
could not make it fail again, so its cause is not proven. With the sanitizers and eight busy loops on four cores, the oldest picture was 99, 108
and 139 ms over the delay through WebCodecs, and 346, 511 and 233 through mpegts.js, which lets its buffer grow to 600 ms before it jumps.

**Other players**, for 60 s with null outputs, on a viewer that chose its delay: mpv dropped no frame, with or without its low-latency
profile, and VLC logged no late picture with 1,000 or 300 ms of cache.
