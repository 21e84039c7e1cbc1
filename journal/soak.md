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
