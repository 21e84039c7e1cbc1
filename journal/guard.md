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

## Two needless cuts

**A stream that left TCP its half anyway.** A sweep over lines showed that the price above was also paid where nothing was gained. The proof of room needed a mean under 40% of the fastest 50 ms, and TCP's packets dilute that train. Once paced, a link never proves room again.
Simulated, 2.6 Mbit/s at 60 ms, eight seeds. Cells are the stream's part that passed / TCP's share.

| Room, train, memory | 5.5 Mbit/s, 25 ms | 5.5, 200 ms | 6.5, 25 ms | 4.0, 25 ms |
| --- | --- | --- | --- | --- |
| No guard | 1.00 / 0.53 | 1.00 / 0.54 | 1.00 / 0.58 | 1.00 / 0.39 |
| 40%, 50 ms, 3 s, as before | 0.40 / 0.81 | 0.33 / 0.85 | 0.58 / 0.76 | 0.26 / 0.83 |
| 50%, 50 ms, 3 s | 0.53 / 0.75 | 0.77 / 0.65 | 0.75 / 0.69 | 0.25 / 0.84 |
| 50%, 50 ms, 10 s | 0.95 / 0.55 | 1.00 / 0.54 | 1.00 / 0.58 | 0.46 / 0.70 |
| **50%, 30 ms, 3 s** | **1.00 / 0.53** | **1.00 / 0.54** | **1.00 / 0.58** | 0.25 / 0.84 |

The long memory would keep the guard off for 20 s after a line narrows. With 5 ms of jitter at each end, the chosen row passes 0.73 in the first cell (0.55 before), and TCP's worst seed of a stream of 80% falls from 0.79 to 0.42.
Links from one address now prove their room together. A stream of over half the line must still lose video, or TCP could not have its half.

**A phone's own keyframes.** The 95th percentile of the delay follows a keyframe's queue upward, so each random loss in it was "at the top". In a simulated shard of 48, an edge cut idle lines 3 and 7 times in two runs.

| 2.7 Mbit/s alone on 3.2, with 2% loss: passed | |
| --- | --- |
| Before | 0.72 |
| Only a queue that *stands* replaces the majority of flagged losses | 0.84 |
| The top is at least the deepest queue that has lately built up | 0.93 |
| Both | 1.00 |

With all these rules that shard had no cuts, and its bad minutes fell from 5.5 and 7.5% to 2.6 and 3.4%. That build had an edge's uncoded blocks too.

- **Wrong guess: any queue proves the buffer.** The model has one queue, and passed. With real processes a keyframe also queued for 50 ms on the edge's own line, which hid every overflow of the 25 ms buffer behind it, and TCP kept 20 to 33%. Only a queue of over 100 ms counts now.
  That second queue also lifts the 95th percentile, and is probably part of the 42 to 44% above.
- **A standing queue alone lowers a limit only to a fifth of the first.** Six links behind 200 ms had fallen to 0.10 to 0.14 of their stream, and now keep 0.23, while TCP has 0.82.

Real processes on a machine with much steal, one run each, beside an edge on 4,000 kbit/s with 25 ms: TCP got 2,363 (before: 2,494), and with an ample uplink at the edge 1,551 (before: 1,981). **So half is not assured there.**

`quiet.sh tabs` of [the rig](unlanded/edge-rig.patch) repeated this on a quiet machine of 32 cores, old (b2691eab) and new in turn, three times. One native viewer takes 2.5 Mbit/s from an edge, at 60 ms, with no lower rung. The edge's uplink is ample, except in the first row.

| Line, buffer | Old: TCP, kbit/s | New: TCP, kbit/s | Old: the viewer missed, % | New: missed, % |
| --- | --- | --- | --- | --- |
| 4,000, 25 ms, an uplink of 1.8 copies | 2,245; 2,350; 1,380 | 2,730; 2,001; 2,356 | 52, 55, 4 | 74, 34, 56 |
| 4,000, 25 ms (six runs) | 1,283 to 2,211 | **1,606 to 1,988** | 0 to 72 | 18 to 53 |
| 4,000, 200 ms | 2,753; 2,805; 2,524 | 2,712; 2,787; 2,580 | 70, 64, 58 | 64, 58, 65 |
| 6,500, 25 ms | 3,229; 2,780; 3,434 | **2,830**; 3,572; 3,622 | 0, 0, 0 | 0, 0, 0 |
| 6,500, 200 ms | 3,639; 4,569; 4,902 | 4,790; 4,125; 4,796 | 0, 35, 57 | **50, 6, 52** |

**The aim that TCP keeps half is missed behind a short buffer:** in all six runs at 4,000 with an ample uplink (40 to just under 50%), and in one of three at 6,500 (44%).
**The first needless cut remains with real processes.** At 6,500 with 200 ms the model passes the whole stream, but the real viewer lost up to half while TCP took up to 74%. [The next section](#why-the-proof-of-room-fails) says why.
No row shows a gain over the old code that is larger than the spread of the runs.

## Why the proof of room fails

Two more runs at 6,500 with 200 ms logged the receiver's detector at each datagram. Neither lost video, but both lacked the proof for seconds at a time.
It needs a train of twice the mean, which is about 4.6 Mbit/s. The fastest recent train was 3.4 to 5.9 beside TCP.

- **The stream limits the train, not only the line.** Before the line was narrowed at all, the fastest was 2.8 to 4.4. That clip's keyframes are small. The model's weigh ten frames, which is why it passes.
- **The stream came over two links from the edge's host**, two thirds over one of them. Their means are added, but each has its own trains.

So the guard cuts whenever TCP's overflows meet a stretch without proof, and a paced link never proves room again. Nothing was changed.
To try, in this order: give the model small keyframes; count the trains of one address together; let a limited link send one train of 30 ms every few seconds.

## Lanes move, and nothing is held back

The price above broke promise 3 in plain use: [an upload at the venue starved every viewer](bugs/guard-starves-the-only-path.md). Video outranks fairness, so all figures above for an only path are history.

| Option | Verdict |
| --- | --- |
| Tell the origin's own line with fewer than four links | It mends one case. A single edge has no second link to compare, and the bottleneck may be anywhere |
| Evict as before, but never below the lowest rung | The sender cannot know whether another supplier will take the order. A refusal there leaves a gap |
| Pace, but never under 1.3 times the mean rate | A scene that doubles the bitrate, or the repairs after a dip, would starve as before |
| Add a toll to the lane's offered age, with no change of the wire | An age ends at 1,016 ms, which in a shard does not beat the edge's toll. Repairs and children read that age too |
| **A bit in the grant, and the receiver moves the lane if it can** | A move has no gap, and the receiver alone knows its other offers. Pacing, eviction and the limit on repairs are deleted |

Only the last was built. The others fell on reading.

Real processes with a stream of 2.5 Mbit/s at 60 ms, beside two CUBIC flows on the origin's line, one run each. The viewers are a native one and a page without UDP.

| Line, buffer, edges | Missed before, % | Missed now | TCP before, kbit/s | TCP now |
| --- | --- | --- | --- | --- |
| 8,000, 200 ms, two | 33, 45 | 0, 0 | 4,546 | 2,260 |
| 4,000, 25 ms, one | 34, 43 | 0, 0 | 2,211 | 923 |

After a dip of the first line to 1,000 kbit/s for 8 s, the last missed frame was born 9.4 and 10.8 s after its end. Now it is 1.5 and 2.7 s.

Where lanes have another way, TCP keeps its half. Simulated with `tests/transport/bottleneck.h`, a stream of 80% of the line, the worst of five seeds:

| TCP's share | One link, 25 ms | One link, 200 ms | Six links, 25 ms | Six links, 200 ms |
| --- | --- | --- | --- | --- |
| Lanes can move | 0.54 | 0.57 | 0.71 | 0.76 |
| They cannot (one seed) | 0.26 | 0.26 | 0.14 | 0.20 |

Whole meshes, simulated: one to four edges, streams of 1 and 2.5 Mbit/s, and an origin's line of 1.3, 1.6 and 2.5 times its feeds, beside one upload.
Without a ladder and with up to three edges, all 18 runs broke promise 3 before. One does now, and does so without the upload too.
A ladder of 2.5 Mbit/s broke it in all 9 such runs, with 11 to 49% missed, and now in 2, with 0.2 and 1.7%. A ladder of 1 Mbit/s misses video on those lines with or without an upload.

- **Wrong guess: a lane that is asked to move will.** Two viewers stayed with the origin, since a queue on the path of all their lanes looked like their own downlink's, and a full downlink moves no lane. A lane that yields now moves all the same.
- **What the pace was good for.** It smoothed keyframes that overflowed a buffer of 25 ms, and then no further cut came. Now such a link gives up a quarter of its lanes if it can (simulated, at 70% of the line).

## Not solved

- An only path leaves TCP what is left, even if the event has a lower rung.
- A short buffer on a fast, long path. With 25 ms at 110 ms, TCP kept 0.14 of 20 Mbit/s beside one link, and 0.22 of 5 Mbit/s beside six (simulated). It backs off so far that we lose too seldom to notice.
- A flow that keeps a queue in the middle and never overflows it, as BBR may. Lanes then move away only because they are late.
- A bottleneck that many links of one server share: each yields by itself, as so many TCP flows would.
- A downlink that an office shares looks like the fan's own.
- A download that fills a buffer of 600 ms still costs a third of the video (simulated), since the viewer pauses its lanes for that queue. [An unlanded patch](unlanded/guard.patch) mends that for native viewers without a ladder, and has the figures.
  It also has mends for two bounds that count segments, for a page that asks edges that are long gone, and for one that is stranded in its viewer's rung.
