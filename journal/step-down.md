# Stepping down when the downlink falls

Two real-time tests failed now and then. In both, real Chromium plays a ladder of about 1,600, 800 and 350 kbit/s with a keyframe each second, 80 ms from an edge,
and its downlink falls from 20,000 to 700 kbit/s behind a buffer of 200 ms. `page_ladder_stream` went to the middle rung first and froze for 670 ms.
`page_ladder_mesh` lost 2.5 s in 5 of 26 runs, and [three fixes](switching.md) had not helped.

Those fixes were judged by pass or fail. This time each run logged every HTTP chunk, datagram and decision, and reported its *margin*: the least time by which
a segment came before it was due. Fourteen copies on eight busy cores showed every cause in one batch.

## On the HTTP stream

The guess was a reading that a burst had made too high. That was the smaller half. One trace, in ms after the fall:

| Time | What came |
| --- | --- |
| 445 to 688 | One packet every 17 ms. The measurement needed 60 ms more |
| 1,435 | 46 kB at once, behind a retransmission |
| 2,261 | 54 kB at once |
| 2,607 | The first reading, and the request for a lower rung |

A silence of 500 ms counted as an outage, and began the measurement again. Readings were also taken only when bytes came. A full line makes exactly such silences.

| Rule | Effect |
| --- | --- |
| A reading is the mean since the queue began, and a timer takes it | The request leaves after 0.4 to 1.1 s (14 runs), against up to 2.6 s. Three of five virtual-time stories of stalls failed before |
| The first 50 ms of late bytes are not counted | A held-back burst cannot raise the reading. Not measured alone |
| With under 1 s until the switch point, the margin is 3 instead of 1.5 | A reading that is twice too high still fits. Only a virtual-time story shows it |
| A doubled rest applies only to the rung that failed | One run had stepped down while it started, and then took 32 s to climb two rungs |

Reading the code showed another fault. The clock's estimate could only rise, so a page whose quartz is 50 ppm fast would see a queue of 200 ms after 67 minutes, and step down for good.
The estimate now gives way by 200 ppm.

Finishing the old keyframe interval instead of fetching it again would raise the worst margin from about 0.55 to 0.95 s, by arithmetic. It was not built: one TCP stall on the old connection costs more.

## In the mesh

| Cause | Seen | Rule |
| --- | --- | --- |
| Three windows had to agree within 18%, and a busy worker reads its datagrams unevenly | The fall was noticed after 1.9 to 2.5 s in 3 of 8 runs | Windows with both a queue and heavy loss need not agree |
| The jump closed the edge's link, and the handshake crossed the full line | A new link after 0.3 to 0.55 s, and once 2.5 s. In that run the page also asked for the *large* rung by HTTP | The link moves to the new rung |

Keeping the link had failed 16 of 16 runs before. The likely reason is that goodbyes leave before statuses, so the edge closed the link before it heard of the new rung.
The viewer now sends an empty status in the old rung, which withdraws its orders, and says goodbye a second later.

## At the default delay

Simulated: one browser, 1.2 s behind, with the same ladder, a buffer that holds about 0.8 s after the fall, and 20 moments in 2 s. The figures are the viewer's own, in ms for each fall.
Each row is on top of the last.

| Rule | Keyframes 1 s apart: lossless, skipped, stalled | 2 s apart |
| --- | --- | --- |
| Before | 5 of 20, 430, 470 | 4, 720, 110 |
| The link is kept | 3, 530, 760 | 2, 870, 630 |
| Playback waits up to 1.5 s at its last switch point | 14, 80, 1,250 | 5, 630, 1,090 |
| The switch point's serial comes from the advert, less the advert's time in the queue; the flood's losses are forgotten; a short skip is preferred to a long wait | 10, 130, 630 | 10, 290, 500 |
| Instead of skipping, the old lanes flow until the next keyframe shows (not kept) | 15, 250, 1,300 | 12, 640, 1,360 |
| The old lanes end at once, and repairs finish an interval that has been born | 15, 100, 620 | 12, 270, 520 |
| **The same, also if 300 ms of it are unborn** | **20, 0, 880** | **15, 210, 670** |

Keeping the link made this case worse by itself, probably because the first advert then crosses the whole queue. The viewer took it for fresh, and fetched 0.8 s too much before the keyframe.
We first blamed a lost answer, and then a back-off that the link brought from the old rung. Ending the back-off changed 4 of 20 falls.

A viewer sees the next keyframe a whole queue late, so lanes that wait for it fill the queue with video that is of no use.

What is left is near the limit of this design. Noticing takes 0.4 s, the queue drains for up to 0.8 s, and a keyframe takes two round trips. With the next keyframe over 0.3 s away and the last
one played, finishing costs about three times what it saves, so the viewer skips. Only a delay of a keyframe interval plus about 1.5 s hides a fall.
Decoding the lower rung unseen from a switch point that has been played would hide more, but a rung may change only at a switch point.

Real Chromium at the default delay, six runs: two without a flaw, three lossless with a stall of 0.15, 0.4 and 0.8 s, and one that lost 4 pictures and stalled for 2 s.
In that one no packet of the old rung's keyframe had come, so its repairs did not stop there. They now stop by the piece's estimated birth.

## A line that is only a little too narrow

At 0.9 to 1.3 times the rung's rate, a viewer cuts over at the next switch point. In the arena's audience that took 4.5 to 10 s, with keyframes 2 s apart. The new swarm first needed
candidates, links and a lane, all through a full line, and playback then ran past the switch point in the old rung. Now the edge's link serves at once, the old rung names the switch point, and playback waits there.

Simulated: 80 viewers of the arena's classes at two edges, half of them narrowed to 1,500 kbit/s, on four seeds.

| | Broke promise 3 | Switches with a glitch | Mean kbit/s | Step down, p99 |
| --- | --- | --- | --- | --- |
| Before | 15 | 7.6% | 1,508 | 4.4 s |
| After | 2 | 3.3% | 1,301 | 5.9 s |

The bitrate was lower on all four seeds, and that was not traced. These runs were made before the last three kept rules of the table above.
With those, and with the [page's own buffer](page-buffer.md), four fresh seeds gave 6, 2.2%, 1,686 kbit/s and 5.1 s.

## The two tests afterwards

Both stories ran with logging and at a random moment of the keyframe interval, on 1.5 or 2 cores each, on a machine at a load of 120 to 250.

| | Passed | Least margin |
| --- | --- | --- |
| HTTP stream | 26 of 27 | 652 ms |
| Mesh | 20 of 23 | 530 ms |

No run lost a picture or froze. Each failure was one hole of 26 to 341 ms in the audio, with its data in time, and all four had 1.5 cores. In the three that we read, the page's thread had just been held up for 70 to 100 ms.
At such a load a bare loop is held up for as much as 190 ms. The player keeps only about 100 ms of audio in hand. More would add as much delay, and was not tried.

On the final code the unchanged tests passed 13 of 13 and 12 of 13 times, at a load of 50 to 110. The mesh's failure was a hole of 50 ms in the audio, on 1.5 cores. That run had no log.
The hole came just after a switch point that was 0.7 s old at the fall, so a late piece is as likely as a held-up thread. Pushing the backlog in one flight would save that case about two round trips.

## What was not mended

**Short buffers.** `narrow-downlinks.toml` with four rungs broke promise 3 on 2 of 24 seeds before the rules for the default delay and the cut-over, and on 4 after them. Switches with a glitch went from 6.6 to 11.6% of 198 (simulated).
The final code held on 54 of 60 fresh seeds, at 1,794 kbit/s and with 9.3%. [Earlier sets](switching.md) held on 59 at 2,198; we did not find what lies between.
The two worst seeds show no fault of one switch. The whole 720p rung falls into a storm of refused repairs, mid-way between keyframes that are 8.3 s apart, as that scenario does with one quality.
A probe that ends in loss does not tell `RungChooser` that the buffer is short, so such lines climb with too little margin. That is the next thing to try.

**A transcoder's lapse** still costs about 3 s. Closing the rung after 1 s instead of 2 was not built: every short lapse would then send all its viewers to a higher rung.

**`edge_ladder`'s first rung** was once not the expected one. It was in 45 plain runs, and in 28 whose encoder was stopped for 1 to 4 s at its start. The encoder's catching up raised the measured rates
up to 2.8 times, and lowered the base rung by one at most. About six times would explain the failure.
