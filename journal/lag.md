# A slow line must not pass old video off as live

**The problem.** Input was dated by its arrival unless a stall came first. A line at half the stream's rate has no long stall, so after 10 s of it
viewers played pictures 10.7 s old. We had called that unfixable: such a source looks like one whose clock is slow, which would never play again if
its timestamps were believed.

**What tells them apart.** A wrong clock is wrong from the start, and a real clock drifts by far less than 1%. A source that has lost time for good
has a lag that stands still. On a narrow line the lag grows or shrinks.

**Options.**

- **Cap the drift believed, and nothing else.** One pause that is never made up for would then black out the show for minutes.
- **Forgive the lag whenever `InputDater` sees no gain for 400 ms.** That was the old fault: a growing lag shows no gain either.
- **Replace `InputDater` by the test for standing still.** It needs three touches of the floor, which at a constant mux rate takes two keyframe intervals. The old rules take one keyframe.
- **`LagWatch` beside it.** Chosen. Beyond 1.5 s of lag, births advance only by the timestamps. Below that, nothing changes, since an encoder's own buffer swings the lag by as much.

**Results,** simulated. "Too young" is by how much a birth is later than the frame was due.

| Source | Before | Now |
| --- | --- | --- |
| A line at 80% for 60 s | 12 s too young | under 1.6 s |
| Lines at 33 to 89%, with random stalls, 300 seeds | not run | under 3 s |
| An outage of 6 s on a line with a quarter to spare, after long batches or a slow start | as old as the outage | under 3 s and 1.5 s |
| Batches of 0.4 to 2 s, after a pause of 4 s | skipped for up to 50 s | live with the fourth batch |
| Clocks that are 0.01% to 20% slow, for 30 minutes | live | live |

**On real processes** the first version held by RTMP, but by SRT it failed one run of two: viewers played 32 pictures up to 7.0 s old. A trace of the
other run shows the likely cause: after the congestion, SRT drains its backlog at hardly more than the stream's rate for seconds, so the lag stands still.
Two changes followed. The lag must now stand still for as long as it is large. And SRT's own timestamps show for certain that the line held the packets up, so
`mixcast-ingest` tells the origin, which then asks for 20 s.

**A wrong guess.** We expected a source that has slowly lost 4 s for good to be live 5 s later. With up to 150 ms of jitter the floor is touched
seldom, and one of the first 53 seeds took longer. All 300 take under 10 s. Before, such a source was never skipped.

**An encoder that turns slow.** We first accepted that one which runs over 1% slow for good is never played again. On real processes, FFmpeg that became
15% slow after 5 s left a joiner at 50 s without any picture, on an idle line. A cap on the drift would only move that cliff, so `mixcast-ingest` now says when
the line is clear, and the lag is then forgiven unless a backlog is draining. SRT's packets show it by arriving within 200 ms of their best passage. RTMP shows it
when the socket runs empty exactly at a message's end, four times in a second: a sender with a queue fills its TCP segments, which end there only by chance.
We did not build a rule on the share of time spent waiting in mid-message, since Nagle's algorithm should make that large on a clear but long line.

**The same by UDP and stdin,** whose protocols show no queue. There such an encoder was still never played again, which was worse than before `LagWatch`.
The rule stays one: lag is age only while a queue holds it. What was missing is evidence of the queue.

| Evidence | Outcome |
| --- | --- |
| Call these lines clear always | Not built. A pipe from `ssh`, `nc` or an SRT gateway would pass old video for live again. |
| Waits that fall in mid-frame | Not built. A buffered writer has them too, and a remuxing gateway has none. |
| **Regress each frame's time on its size** (`LineLoad`) | Chosen. The slope is the line's utilization: 100% on a narrow line, and near 0 for a slow encoder. |

Simulated, 100 seeds each, with random GOPs, frame sizes, jitter and lines. Each row adds to the one above it.

| Step | Slow encoders that lose a frame | Slow and pausing, that lose over 125 | Narrow lines over 3 s too young; worst |
| --- | --- | --- | --- |
| Utilization under 95% by three standard errors | 0 | 1 | 7; 13.1 s |
| The error allows for a keyframe that met a good moment of the line | 0 | 1 | 3; 5.8 s |
| On a busy line, lag must stand still for 20 s | 0 | 1 | 2; 5.8 s |
| A frame that a pause held up is left out, where it was clipped | 0 | 0 | 1; under 6 s |

We had hoped for no narrow line over 3 s, and the test keeps that as a known issue. Two of the first seven failed without `LineLoad` as well.

**A pause taken for a backlog.** Two cases were left. A source that writes in batches is now live with its second batch, if the first had the usual
length and the usual silence followed. And a source's usual pace counted only after 8 s, since one keyframe too many hides a backlog's hurry. Leaving
out its largest write does that from 2 s on.

**Cost.** A queue before an RTMP or SRT gateway, or inside the encoder, is not seen, so its video passes for live. By UDP or stdin, a slow encoder
is still not played if all its frames have one size, or if it paces its packets and is under 5% slow.
