# The soak, and a cache that wandered among heaps

**Problem.** A server once rose to 386 MB in 45 minutes, and a leak was never ruled out.

**Method.** `bench/soak/run.mjs` runs an origin, its standby, etcd and two edges, with a ladder of 0.4 Mbit/s and three hours of past. Every 30 s twelve browser-class clients visit,
and every 20 s a native viewer, each from a new address. Half of them crash. Sixty clients rewind every 70 s. Every five minutes there is a handover, and one edge is stopped or killed.
`verdict.mjs` fails a process whose median rises by over 1 MB from the second quarter to the third, and again to the fourth. All runs were real, on a machine at a load of about 100.

## What it found

At 11a6cebe, in two hours with 24 handovers and 23 restarts of an edge. The figures are each quarter's median of anonymous memory, in MB.

| | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| The origin that edges ask for the past | 509 | 616 | 717 | **749** |
| The other origin | 231 | 233 | 236 | 237 |
| The edge that is never restarted | 333 | 363 | 368 | 365 |
| A native viewer | 2.6 | 2.7 | 2.7 | 2.7 |
| etcd | 30 | 67 | 102 | **125** |

Descriptors stayed level, and no step failed. In the first 88 minutes, all 1,044 clients that left a record played, without a stall or a skip. Twelve of them, all in visits during an edge's restart, waited up to 11 s to start.

The first origin grew in steps, one at each crowd of rewinders, although its cache of 256 MB was full. Its memory lay in a dozen of glibc's heaps. Each slice is fetched on a new thread,
which takes any heap, and the cache kept that thread's buffer. So the cache moved among the heaps, and each heap kept its own peak.

| MB once the cache is full | Origin | Edge |
| --- | --- | --- |
| Before, with a crowd every 12 s, after 11 minutes | 624 | 382 |
| **The cache keeps a copy that its own thread has made**; the same load | 513 | 324 |
| jemalloc in place of glibc's allocator; a crowd every 70 s, after 20 minutes | 441 | 323 |

jemalloc holds the least. The copy was chosen since it touches one line, and not every allocation of the program.

## What is not shown

- **The mended code has no run of two hours.** It ran for 36 minutes with a crowd every 12 s, which makes 179 crowds, against 102 in two hours of the usual load.
  The origin's quarters were 459, 514, 518 and 519 MB, and the edge's 319, 325, 330 and 330. The origin was level for the last five minutes, but its last rise of 1.5 MB still fails the verdict.
- **etcd grows by 1.2 MB a minute.** The first run lacked the compaction that the manual asks for, but it grew as fast with it. By default etcd keeps 100,000 entries of its log in memory
  before a snapshot, which may explain it. That was not checked.

## Wrong guesses

- The first soak began without a past. Its caches would have filled for the whole run, and hidden any leak, so it was begun again.
- An origin takes 190 MB in its first five minutes, for 50 kB/s of video. That looked like the leak, and levels off at 230 MB. In a heap profile most of the rise was the partner's copying,
  which reads and parses whole files. With jemalloc the same origin held 120 to 150 MB.

## With a tab

Two hours at b2691eab, with a Chromium that watches throughout, on a machine at a load of 50 to 180 with up to half of its CPU stolen. No step failed: 24 handovers, 23 restarts of an edge, 102 crowds of rewinders, and 239 checks of the tab's picture. Descriptors stayed level.

| MB, by quarter | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| The origin that edges ask for the past | 500 | 521 | 523 | **527** |
| The other origin | 238 | 245 | 246 | 248 |
| The edge that is never restarted | 312 | 323 | 327 | **333** |
| A native viewer | 3.3 | 3.3 | 3.3 | 3.3 |
| etcd, with a snapshot every 2,000 entries | 22 | 23 | 24 | 24 |
| The tab's process | 97 | 111 | 127 | **140** |
| Its script's heap | 4.0 | 4.2 | 4.4 | 4.4 |

**The verdict still fails**, for the three in bold. The guess about etcd was right: it was its log, and the guide now sets the count.

The servers' last rises are not traced. The origin's was 1 MB by minute 88, and the rest came while the machine was at its busiest, so it may be backlogs that raised the heaps' peaks.
The tab's rise is steady, and is not in the page's heap. The worker's heap and WebAssembly's memory were not read. The driver keeps DevTools attached, which stores every request, so it may be the rig's. That guess was wrong.

## The causes

**The tab had a real leak.** Playwright does enable DevTools' network log, so the soak now attaches only for each sample (`tab.mjs`). The tab grew as before: from 71 to 94 MB in half an hour.
The rig had never read or collected the worker's heap. After a collection that held 7.3 MB of objects and 13 MB of the browser's own, against 1.5 and 0.4 in a new tab.

A heap snapshot showed 6,234 RTP senders after 34 minutes, each held by a read that still waited. Chromium does not end a transform's stream when its connection closes, and keeps a stream for as long as a read waits.
That is 3 kB for each connection. The soak's tab made three a second. A quiet one renews its two spare connections every 20 s, and so lost about 1 MB an hour, by that count.
The worker now cancels both reads when it closes a link. `product.rtp_switch` counts the reads that wait, and the soak's "tab's heap" includes the worker's.

**The servers kept their peaks.** Their rises were steps, not a slope. glibc gives back only the top of a heap, and a server has over a dozen heaps. Origins and edges now call `malloc_trim` every 10 s on a thread of its own,
and fix the two thresholds that glibc would raise to 32 and 64 MB. The two changes were measured only together.

| MB, one run each | Before, minutes 20 to 24 | Before, 32 to 36 | Now, 20 to 24 | Now, 32 to 36 |
| --- | --- | --- | --- | --- |
| The origin that edges ask for the past | 510 | 518 | 336 | 338 |
| The other origin | 243 | 245 | 80 | 79 |
| The edge | 318 | 323 | 292 | 293 |

An edge with 60 phones and 200 streams took 0.215 cores and 972 page faults in 10 s, against 0.221 and 889 before (one run each). A trim took 1 ms of CPU at an edge of 165 MB and 7 ms at an origin, in the mean of 18.
jemalloc would do the same with no thread of ours, but it is one more library for every build and package, and it held more: 441 and 323 MB above.

## With both mends

That run was ended after 40 minutes, since its tab could not pass. The next had run for 36 minutes when this was written, at a load of 60 to 190, and no step had failed.

| MB, by minutes | 8 to 12 | 16 to 20 | 24 to 28 | 32 to 36 |
| --- | --- | --- | --- | --- |
| The edge | 287 | 290 | 292 | 291 |
| The tab | 63.5 | 66.9 | 73.7 | 76.4 |
| Its scripts' heaps, with the worker's | 4.6 | 4.4 | 5.6 | 5.8 |

**The tab still rises, and that is not traced.** The worker's heap stays at about 2 MB. What is known of the rest:

- A tab that only watches was level for ten minutes, at 60.5 to 63.5 MB.
- A blank page that opened and closed 2,267 connections, each with a track and the mended readers, stayed at 38 to 43 MB.
- The soak's tab was starved. It went over to Media Source and back, and loaded that player's code. At minute 32 it held 14 MB more than the quiet tab: 6 in `malloc`, 4 in array buffers and the like, and 2 in the browser's objects.
  A heap snapshot of the page showed nothing in thousands that belongs to a link or a player. Taking those two dumps raised its memory too.

So the rest may be costs that are paid once. **Next:** two hours on a quiet machine, with a dump of `memory-infra` at the start of each quarter.
Read an origin's figures with care: its cache of 256 MB fills only once an edge turns to it for the past, which can be at any time, and can fail the verdict by itself. The rig should fill both caches first.

### Its end

It ran for the two hours, with up to 70% of the CPU stolen, and **failed**. Its build was 34545ce3 with both mends.

| MB, by quarter | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| The first origin | 334 | 352 | 354 | **362** |
| The other | 76 | 351 | 342 | 346 |
| The edge | 289 | 293 | 295 | 294 |
| The tab | 66 | 86 | 96 | **107** |
| Its scripts' heaps | 4.8 | 6.1 | 6.4 | 6.6 |

So the tab's rise is not a cost that is paid once: it is about 0.4 MB a minute, a little less than before. The origin's last 8 MB are not traced either.
One of 24 handovers failed, at a load near 200, and said that a server had failed in the middle of it. One reading of the tab failed too. All 239 checks of its picture passed.
