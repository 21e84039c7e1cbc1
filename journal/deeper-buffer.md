# A deeper buffer, and timers that follow it

All figures are simulated.

**Problem.** Behind edges a page played 1.45 s behind live, or 2 s if it shared nothing, and its viewer took 10 to 20 s to get there. That is less than an edge's death or a step down needs ([figures](bugs/page-lost-a-second-when-its-edge-died.md)).
And the mesh's timers were made for a delay of 1 s: whatever was 70 ms late was ordered again.

| Decision | Why |
| --- | --- |
| Every page aims at 2.5 s | One number in place of two |
| Its viewer holds that buffer, and goes back at half speed after the handover | Only there can a hole be repaired or a switch point be reached. The page's own buffer hides the pace |
| In a shard, the *slack* is the kept delay beyond 0.9 s. Late lanes get 40% of it, repairs wait 30% (relays 18%), silent neighbors 20%, and a move must gain 10% | The kept delay is what the page or the event asks for. The jitter buffer's part is left out, or patience would raise the delay, and that the patience |
| A viewer joins in the rung that its own code's download has shown room for | It used to join in the stream's rung, the lowest, and climb |
| The first picture does not wait for a buffer | Waiting until it was 1.5 s old took the median start from 0.55 to 0.87 s |

## Two faults that the depth brought

- **A climb had to come only within three quarters of the delay**, now 1.9 s. So viewers switched into a rung with a hole just behind its keyframe. That was five of seven stalls in an event without faults. The limit is now 1.15 s at any depth.
- **Beside the HTTP stream, the viewer's gauge saw only its own part of the line**, 0.3 of 7.6 Mbit/s in one trace, and jumped to the lowest rung. It no longer reads then.

Together, and beside two changes of the uplink's estimate, they took 200 viewers without faults from 2.1 to 0.6% bad minutes (one seed).

## When a page gives up on a hole

- **An encoder's pause sent every page to the HTTP stream**, 1.5 s later and all at once. The limit for a hole had followed the delay down from 2.2 s, into the time in which a stream that has stopped still seems to move. `product.page_figures` showed it. The earlier limit now needs a neighbor who has newer video.
- **A viewer that cuts over to another rung is not stuck**, though its old rung ends. On lines of 5 Mbit/s the needless stream overfilled the line. In one shard of 120, 2 broke promise 3 before, and none after (one seed).
- **On a full line the picture must stand for 0.9 s first.** A stream that opens just after a step down only doubles the backlog. Of the 48 falls below, 26 had a bad minute in place of 32; with a third of 100 viewers narrowed, 9.2% of the minutes were bad in place of 10.6%.

## How deep

One shard of 120 with faults, steered by counted places, one seed: at 1.8 s, 5.2% of the minutes were bad, at 3,916 kbit/s and 29.1% from servers. At 2.5 s it was 3.8%, 3,811 kbit/s and 29.8%. So depth buys steadiness, and no bitrate.
The timers' shares were not measured one by one.

## After a cut: not mended

When nine tenths of 80 viewers are cut off or paused for 2 to 4 s, 6 broke promise 3 in two runs. In the five that were traced, a full edge refused the returning page, and only an edge has the keyframe that it needs.
Asking for the lowest rung after a cut or a refusal, and replacing a stream that stays silent after the line is back ([the patch](unlanded/lowest-rung-after-a-cut.patch)), gave 13. Always asking for the lowest gave 11. The edge refused those too: three fifths of its UDP were not booked.

## A crowd at a full edge

The change tipped `FullEdge.LetsNoViewerSkipInACrowd`, and so did three small variants of it, each on one seed of 24. Fifteen streams were admitted within 1.5 s, their backlogs overflowed the uplink, and a far joiner's TCP never caught up.
An edge now counts a new stream one and a half times, which fades within a second. Over those seeds the largest frozen share fell from 0.99% to 0.05%, and as many viewers were served.

## The way down

One viewer's downlink falls from 40 to 1.5 Mbit/s in 1080p, behind a long queue, at 48 moments.

| | Broke promise 3 | Frozen share |
| --- | --- | --- |
| Before (it had reached 1080p less often) | 1 | 0.24% |
| The deeper buffer alone | 11 | 1.66% |
| The queue is predicted, and a skip has no price after a steep fall | 4 | 1.07% |

With 2.5 s in hand, a past switch point seemed within reach. But the queue that is measured, 0.3 s, is not the one to come: all that was sent until the suppliers hear is behind it, at four times the line's rate.
Not pausing lanes in the new rung, holding the HTTP stream back for 2 s, and forbidding every stall each gained nothing, and were left out. In the one of the four that was traced, the viewer's withdrawal never reached the edge, which sent on until the lease ran out.
