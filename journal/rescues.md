# A rescue must cost less than the fault

All figures are simulated, on seeds 1 to 4 of the event named. Those seeds were also traced, so the gains are upper bounds unless a fresh seed is named.
One bad piece is about 0.3 points in these small events. They have the arena's ladder and one edge.

| Event | Audience |
| --- | --- |
| *Lines* | 48 viewers for 100 s, no faults: a third each of fibre, DSL of 5 to 12 Mbit/s, and cell phones of 2 to 8 with 3 to 8 hiccups a minute |
| *DSL* | 110 for 90 s with the arena's faults: 35% DSL of 5 to 11 Mbit/s, 17% Wi-Fi phones of 6 to 14 |
| *Narrow* | 60 of the arena's for 70 s, of whom 60% fall to 1.5 Mbit/s |
| *Join* | 120 arrive in 30 s, and watch until 50 s: 27% DSL as above, 15% cell phones of 2 to 6 Mbit/s |

## Problem

In an arena of 1,000 (seed 7841), all eight broken promises and 0.9 of 2.3 points of bad minutes had one story. The mesh was a little late, or the line had a hiccup.
The page asked two edges for a stream in the viewer's own rung, from the play position, of which the viewer held a second already. A line of twice the rung was then full, and the page left the mesh in the middle of a keyframe interval.
With no fault at all, 800 viewers opened 730 such streams in 30 s.

## Decisions

| Rule | Bad minutes; broken promises |
| --- | --- |
| The viewer tells what it holds. A silence opens a stream only 0.9 s before the hole. The stream begins there, and in the lowest rung at the next switch point | Lines: 8.7%; 7 to 6.1%; 3, with half of the streams' bytes |
| No switch at a keyframe that has a hole behind it. A probe's last lane may begin just after one | With the first rule, DSL: 9.6%; 6 to 3.9%; 2 |
| After a steep fall, the stream brings the backlog and the viewer keeps quiet (`Lean`) | Narrow: 8.7%; 1 to 3.3%; 0. Before any of these it was 8.1%; 6. `hard/open/long-queue.toml` holds |
| A joiner hands over only with 0.9 s of lead, climbs only with its buffer full, and shows no picture under 1.2 s old. A probe gives way to a hole, and a page climbs only with 1.8 times the rung | Join: 2.8%; 0 to 1.2%; 1. The start went from 718 / 1,488 ms (p50 / p99) to 766 / 1,594, and the servers' share from 50 to 52% |
| In a shortage, a cut-over waits for a switch point that lanes can bring, and the page is told if it will not come | `half-the-upload.toml` with 100 viewers, two seeds: 33%; 82 to 29%; 47. Its edges of 15 Mbit/s refused nearly every stream |

The rules within a row were not measured apart, except the margin: 1.9 to climb and 1.7 to stay took Lines from 3.6 to 2.0%, for 2.6% of the bitrate.
The rules of the second and fifth rows, and the probe that gives way, have no test of their own. Two rules have only a trace and a unit test: no reading of the downlink while windows reopen after a hiccup (658 kbit/s were read on a line of 34 Mbit/s), and no climb of the stream that its keyframes rule out.

**Why repairs are the wrong tool for a backlog.** In one trace a line of 1.5 Mbit/s took 2.2 s for 2 s of a rung of 600 kbit/s. The viewer does not know the pieces' sizes, so it asks each two or three times,
fetches pieces before the keyframe, and meets 14 new neighbors meanwhile. TCP sends the right bytes in order.

**A page stepped down at the handover** (`product.page_ladder_firefox`). An ample edge streamed the top rung, and its tracker sent joiners into the second. Both now use one rung.
Holding the stream until the viewer had climbed would have cost 15 s of two rungs. Letting the viewer name its stream's rung races with its first request to the tracker.
A real Firefox's viewer now entered the top rung. The test itself is not shown to pass: it ran only on a busy machine, and failed four times of four, as `product.page_ladder_mesh` did once with freezes.
In a run that was watched, the stream stepped down as the code loaded and the viewer never started. Late clock frames on a held-up thread [read as a full line](bugs/held-up-thread-read-as-narrow.md).

## With 2,000 viewers

These rules do not carry the arena through its edge's death. With all of them, cut at 105 s, the fresh seeds 7911 to 7914 had 5.0, 6.0, 1.4 and 30% bad minutes, and 26, 49, 8 and 868 broken promises.
Two builds with other steering and only the first three rows had 2.9 to 26%, and 6 to 386. Nearly all of it falls between 80 and 96 s.
In seed 7912, 156 bad pieces begin at one keyframe. Those that were traced had 1080p in time, were told to hurry down, and found 720p without room and the edges refusing.

## What failed

- **A viewer that steps down, in place of leaving the mesh, when it and the stream fill the line:** 4.6% against 3.9% in DSL.
- **Not pausing lanes on a full line:** 3.0% against 3.6% in Lines, which is noise, and not tried on Narrow.
- **Loading the viewer only with 1.3 s of buffer,** in place of a later first picture: as few bad minutes, and 5 points of the servers' share in Join in place of 2.
- **A first picture of 1.4 s:** 120 ms more at the median, and no gain that showed.
- **Uploading no more than a narrow downlink carries.** Two of three broken promises in one arena were native viewers on a narrowed line. One served 14 others, whose acknowledgements and handshakes probably filled it.
  With 4 native hosts and 36 cell phones the limit changed no bad minute, and cost a quarter of the bitrate (two seeds). [The patch](unlanded/narrow-host-and-no-lanes.patch), against 827a62ca, also opens a stream for a viewer without any parent, which no test shows yet.
- We took many stalls in Lines for the page's. They came from the edge's guard, which read a phone's own downlink as a bottleneck in the middle.
- Judging the mesh unsound while it carried made the page take a fragment that a closed stream had left, and skip 1.4 s.
  The first cure, to call it sound then, only moved the fault: the rescue was asked for in the viewer's rung, and the fragment won a moment later. Four joiners in four small shards skipped. The handover now forgets the fragment.

## What stands in the way

- **The viewer's code is 560 kB, and a download cannot be slowed.** On a line of 2.3 Mbit/s it delays the stream by a second, and 21% of such joiners' minutes were bad. Aborting is too late, since half of the queue is not seen yet.
  A buffer of 1.5 s suffices, at 3 points of the servers' share in Join. Fetching the file in four ranges, one after another, would bound the queue.
- **A start by HTTP takes 4.7 s** (median in Join): 1.5 s until the viewer runs, 1 to 2 s until it has lanes, and 1 s of proof. That is about 3.7 Mbit with the backlog, beside 4.5 for the code and up to 3.3 for the viewer's own backlog.
  The least is the first 3 s. The stream is 3.1 to 3.7 points of the arena's servers' share with 2,000 viewers, offices included.
- **A skip after a narrowing is excused only from 1 s before it.** A patient mesh often has a hole that is 1.2 s old then, and a line of 1.5 Mbit/s cannot fill it.
- **An edge that is full refuses the rescue.** Pages then ask all edges in turn, each with a handshake.

## Next

- Let native viewers fetch a backlog in one order: "from this keyframe on, in order". They are the worst class after a narrowing.
- The stream's `RungChoice` and the viewer's `RungChooser` are still two. They share the filter by screen and rate, but one probes by climbing and the other lane by lane, and the page's module has no `Level`.
  The race for the nearest edge exists in `web/preconnect.js` and `lab/sim/web/edge_race.h`, since it must run before the module has come.
- Pages cannot use today's signed list of edges: it names hashes of IP addresses, which a page never sees, and any edge can replay it. It needs hashes of the edges' URLs, a frame in the stream, and a check in `web/stream/format.js`.
- Real Chromiums on the arena's lines were not compared with the simulator.
