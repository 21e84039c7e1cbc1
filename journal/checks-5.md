# Checking edges, ladders and the last fixes from outside

**The problem.** Several parts had met only their own tests: an edge's admission by CPU, the ladder's step down, the page's audio buffer, the feeder's refusal of browsers,
and WHIP with a standby. Exports, the API and HLS had changed again, and the contract's check [had not passed in full](checks-4.md). Someone who wrote none of the code checked them from the manual.

## The promises

| Source | Promise |
| --- | --- |
| [The contract](../docs/contract.md) | Playback is exact, in order, at most 6 s old, 99% on time and never silently stalled. Published video is durable. The loss of an edge excuses nothing |
| | An export succeeds only if no published segment is missing. SIGTERM stops any role within 2 s |
| [Ladder](../docs/ladder.md) | A played segment is the published version of its rung. The rung changes only at a switch point. A narrowed downlink is excused for a keyframe interval and 2 s |
| [Edges](../docs/edges.md) | An edge admits joiners only while its CPU and uplink have room. A new edge takes over viewers of the origin's mesh. Browsers get no video from a feeder |
| [HLS](../docs/hls.md) | Chunks are the encoder's bytes, never change, and are the same at all servers. A missed chunk is a gap, and answers 404. A cue is listed once, at its picture |
| [Rewind](../docs/rewind.md) | The past is whole, covers only the current event, and plays on when a server dies. A pause keeps the place |
| [The API](../docs/api.md) | A change that got 200 survives. A repeated End never ends the next event. A replaced stream key admits nobody, and an encoder on air stays on |
| [The page](../docs/spec/page.md) | Audio plays on while the thread is held up for about 0.2 s. A cue fires only for a picture that is shown |
| [Standby](../docs/standby.md) | The recording has every frame through a failover, also by WHIP |

## The method

Servers, edges and viewers were real processes. Pictures carried their numbers as bar codes, [as before](checks-3.md). For WHIP the audio was a rising tone, whose pitch tells its moment.

The runs with edges gave each host a network namespace, without added delay, and sent rungs of 1,200, 500 and 150 kbit/s. A recorder stamped every event line as it came.
A judge compared each viewer's lines with the origins' `published` lines: by SHA-256 for `view`, and by length for `mixcast-lab clients`.
It counted ages from `published`, not from birth, and did not judge time lost or glitches.

The first pass ran on 0eddc01e and f588a0dc, with a load average of 90 to 175 on 32 cores. Most cases ran once.

## What held in the first pass

| Check | Result |
| --- | --- |
| A pair, three edges, 16 clients and 3 native viewers. Edges were killed, paused, cut off and terminated, and the primary failed | In two runs no promise broke. One had `--delay-ms 3000`, and one the default |
| Six downlinks fell to between 560 and 1,500 kbit/s for 35 s | All stepped down in 2 to 5 s, kept promise 3, and were back 10 to 16 s after the end |
| Two edges started beside 18 viewers of the origin's mesh | All moved within 9 s, with no promise broken. Browsers got no video from the feeders |
| Chromium's thread was held up for 100, 180 and 400 ms, eight times each | No hole in the audio at 100 or 180 ms. Holes of up to 58 ms at 400. A pause was silent at once |
| WHIP to a pair, through a kill, pauses and switchovers (five runs) | Each export had 780 of 780 pictures. Where measured, audio was within 8 ms of the video |
| Two days of five matches through the API, under random faults | All 20 exports had only their own match. None of 485 confirmed titles was lost, and none of 508 slices differed |
| A server missed a change of the key, or an End, and etcd failed | It admitted no old key while it heard its partner, and answered 503 to the repeated End |
| Seven pairs under random faults, some with old and empty disks | No export that succeeded lacked a played frame, or repeated one |
| A rewound Chromium lost the primary and its edge. A ladder's past went through four faults | No jump. All four servers had the same pictures in both rungs |
| SCTE-35 through a failover and a rewind | All 22 date ranges were exact, and no cue fired late |

**A wrong start.** The first run with edges put 30 clients on one thread. All 30 broke promises 3 and 4, while two of three native viewers beside them kept theirs. That thread was probably starved.
The later runs have 16 clients on eight threads.

**Admission by CPU is inconclusive.** An edge had a small share of one core, and refused joiners once it was busy. When 250 came, all 10 earlier viewers lost a fifth to a third of their segments.
When 200 came, and our other processes kept off that core, all 9 earlier viewers kept their promises. But 112 and 152 joiners broke promise 3. They shared three threads on the busy machine, so we cannot say whose fault that was.

## What broke

| Fault | Seen on | Outcome |
| --- | --- | --- |
| An export succeeded without the last 150 ms of published audio. It ended with the other server's input, which had more bytes | 0eddc01e | Mended in 6b81b1ca, and checked on the same archive |
| A confirmed change of the stream key was undone. etcd was wiped, and the server that had missed the change took three new titles before its partner returned | 0eddc01e | Mended in f588a0dc, and checked |
| Two edges served different bytes under one HLS chunk's name, after one was paused for 9 s | f588a0dc | Mended in aa69fba8: the short chunk has a name of its own. Checked |
| The last 0.9 s of a WHIP publisher's audio was lost without a word (1 of 5 runs) | 0eddc01e | **A limit.** Since 943ddb1e it is logged |
| With the manual's flags for reconnecting, FFmpeg 9 crashes when a WHIP output reconnects, so both servers lose their input (2 of 2) | 0eddc01e | **A limit** of FFmpeg |
| Two native viewers that had moved to shards still took about their whole streams from feeders a minute later | 0eddc01e | **Open.** No promise broke |
| After a partition, one viewer resumes too late and loses 4.7 s (simulated, one seed, which holds on 014d2145) | 11a6cebe, f588a0dc | **Open.** That seed holds again on 927c8b67, but nothing was aimed at it |

## Reproductions of earlier faults

Of 141 on 0eddc01e, 127 held, 3 showed a fault, and 11 could not run. Nine of those 11 speak protocol version 4, and held once a copy spoke version 5.
One needs the WebSocket tunnel, which is gone. One had not found its scenarios, and then showed the known fault at `--delay-ms 1800`.

One of the three is the late resumption above. The other two are one simulated sweep of small events with the worst lines, of which **110 of 800 broke a promise**, against 13 at the release.
Our first guess was a regression. But `mixcast-lab draw` now draws other events. Of 400 that 014d2145 drew, that version and f588a0dc each broke 8.

## Changed tests

We read every test, checker and CI list that was changed from 00ecd090 to 927c8b67, and the changes to the contract. No promise is weaker, and no test was removed.

| Change | Verdict |
| --- | --- |
| CI sanitizes a list of 25 of the 79 product scripts | **Less strict.** 36 more run only in the plain build, among them those of SRT, the standby, rewind and the CDN fallback. `make sanitize` runs them. Our own sanitized build did not finish in time |
| `holdReloads` in `product.hls_ladder` | **Less strict.** Every assertion stays, and a playlist that stops growing still fails. But Chromium never sees an unchanged playlist, which hides [a real fault](chromium-hls-start.md) of 5 starts in 278 |
| A freeze no longer counts pictures that a `<video>` showed while the test's observer was held up | Sound. The figure is still an upper bound |
| The judge across machines learned of takeovers after a run had broken promise 1 | The rule is the one for a single machine, and no looser. That run was not judged again, so its failure is not cleared |
| The new story of a step down behind a long queue lost a failing moment, and gained two that pass | It guards the fix, but does not show that such falls hold: 8 of 26 moments still fail. The failing one is saved as an open scenario |
| A simulated disk is dated from its server's next start, not from the swap | No checker changed, and a real folder is dated by a start too. One seed needs this as well as the fix, so it alone does not prove that fix |
| All others | As strict or stricter |

## The last code, 927c8b67

| Check | Result |
| --- | --- |
| The contract's 54 stories, with random faults from seeds 77413 and 26059 | **53 held, and 1 broke.** Five were at first inconclusive, because our other runs starved them, and one of those lost pictures. All five held on quiet cores with the same seeds. The judge caught 49 of 49 spoiled records |
| The story that broke | **An export had 11 frames out of order.** It ran a second after the former primary had returned with an empty disk, and exited 1. The final exports were right. Seen once, not traced, and **open** |
| Reproductions of earlier faults | 131 held, 3 showed a fault, and 7 did not run or finish. One fault is the known one at `--delay-ms 1800` |
| The other two | A tracker's death stopped the picture for 4.4 s, and a failure of the venue's line led to pictures 7.3 s old. Both held on 0eddc01e. They ran among eight jobs on four cores, so starvation is likely, but **that is not shown** |
| Faults of edges and the primary, as above | On four crowded cores, 15 of 19 viewers broke promise 3, some before any fault. The same seed on 14 cores broke nothing |
| Six switchovers under two edges and 18 viewers | No promise broke, without any excuse for the switchovers |
| Twelve narrowed downlinks, half at the default delay | All kept promise 3 |
| The reproductions for the stream key, the short HLS chunk and WHIP's switchovers | All held |

**Not checked.** Safari, Firefox and phones; a CDN; stages with the new code; a long event; and any audience of over 260.
