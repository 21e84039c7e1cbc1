# A guard for links without a window

**Problem.** Native viewers, edges and RTP between browsers send without a congestion window. The uplink estimators see only a queue that all paths share, so nothing protected a bottleneck in the middle.
With real processes, a TCP upload beside an edge's 2.6 Mbit/s kept 733 kbit/s of 4,000 behind a buffer of 25 ms, and 1,259 behind 200 ms.

**What makes it hard.** TCP's own answer, a rate of 1 / (round trip × √loss), is what the fast path exists to escape: at 110 ms and 2% it is under one lane. And delay alone is what every keyframe causes.

**What was built** (`src/protocol/transport/guard.h`). The receiver says in two spare bits whether its last loss came at the top of the delay, and whether a keyframe has proved the path far wider than the stream.
The sender limits a link only after such overflows have gone on. A status has its old size, so a run in which no guard acts is the same run as before.

## Options

Simulated with `tests/transport/bottleneck.h`: CUBIC beside a stream of 70% of a 5 Mbit/s line at 60 ms, the worst of five seeds, from 4 s after the upload began.

| Rule | TCP's share, 25 / 200 ms | What went wrong |
| --- | --- | --- |
| None | 0.34 / 0.36 | |
| Loss within 7/8 of the 75th percentile of delay, floor at half of TCP's rate | 0.67 / 0.70 | Jitter that keeps its order looks like a standing queue: a lossy radio lost 22% of a 6 Mbit/s stream. A stream of 15% of a busy line lost up to 43% |
| Loss above the 70th percentile, and a receiver's proof of room | 0.40 / 0.70 | Both faults gone, but in a short buffer too few losses pass |
| Loss within 0.72 of the 95th percentile | 0.70 / 0.70 | A full buffer has a hard ceiling and jitter has a tail, so this is better on both sides. At 0.6 a radio lost 36% |
| The same, with the rules below | 0.79 / 0.75 | |

Real processes and whole meshes then showed six more things.

- **A paced flow meets few of TCP's overflows.** A queue that counts bytes lets our smaller packets in. The floor fell from a half of TCP's rate to a fifth, and a queue that stands for 2 s now lowers the limit by itself. Before that, one run behind 200 ms began to yield only after 22 s.
- **The fan's own downlink is no middle.** In a simulated arena of 100, guards set 15 limits and cut them 465 times, behind queues of 90 to 190 ms. The receiver now flags nothing while most other sites' datagrams queue too, and the sender leaves the way back out of the queue. That left 2 limits and 1 cut.
- **A guard for every viewer's whole uplink misfired** when several children had narrow downlinks (23 limits among 13 viewers). Native viewers and data channels yield there already, so it is only for RTP.
- **On the uplink, loss comes too late.** Behind 200 ms a tab lost next to nothing, so there a queue on most paths is enough.
- **An edge's own uplink is no middle either.** When its HTTP streams filled it, every link seemed to cross a full buffer. The guards cut lanes, and those pages opened more streams. A queue that most links have now limits none.
  In a simulated arena of 150 (one seed), that took the viewers with a broken promise from 19 to 5, and the limits from 8 to none. The real runs below were made before this rule, which needs four links.
- **Wrong guess:** a byte for the count of losses is plenty. Read as signed, 170 losses in one report were none, and TCP got nothing.

## Real processes

`bench/tab_paths.mjs`, at 60 ms without random loss, with a stream of 2.5 Mbit/s, on a machine at a load of 30 to 90. TCP's goodput in kbit/s, one figure a run.

| Beside | Line | Before, 25 / 200 ms | Guarded, 25 / 200 ms |
| --- | --- | --- | --- |
| A native viewer, in the middle | 3,000 | 636 / 1,162 | 2,285 / 2,026 |
| A tab by RTP, in the middle | 3,000 | not run | 2,148 / 2,020 |
| An edge, in the middle | 4,000 | 733 / 1,259 | **1,688; 1,764** / 2,397; 2,708 |
| A tab by RTP, on its uplink | 5,000 | not run | 3,669 / 4,706 |

Beside an edge and a short buffer TCP stays under half. That viewer had two links to the edge's host, and each yields by itself.
A first rig shaped the uplink on the host that ran TCP. The kernel then keeps TCP's queue short, and no guard could see it.

**The price.** A viewer whose only supplier is behind that bottleneck, in an event without a ladder, played every frame before, and now misses 14 to 61% while the upload lasts. Where another supplier had room, nobody missed any.

## Not solved

- A short buffer on a fast, long path. With 25 ms at 110 ms, TCP kept 0.14 of 20 Mbit/s beside one link, and 0.22 of 5 Mbit/s beside six (simulated). It backs off so far that we lose too seldom to notice.
- A flow that keeps a queue in the middle and never overflows it, as BBR may. Lanes then move away only because they are late.
- A bottleneck that many links of one server share: each yields by itself, as so many TCP flows would.
- A downlink that an office shares looks like the fan's own.
