# A crowd that arrives before the mesh has grown

**Problem.** `start_p99_ms` rose with the audience: 3,400 at 1,000 viewers, 4,240 at 10,000 and 4,660 in the first 36 s of 200,000.
The slow ones had all joined in the event's first three seconds. We took it for a lack of upload, since the origin can feed only a
thirtieth of one second's arrivals.

It was a lack of *links*. Dumps by time of arrival showed joiners with no neighbor at all after 600 ms, while places stood free.
Trackers offered only viewers who had the stream. Those few were dialed by everyone, and their 31 links filled with hosts that they
could not serve. So each generation of the mesh had first to be reported, drawn and dialed.

**Now** a tracker offers waiting joiners too, in proportion to their number and up to seven in ten. The crowd links to itself, and the stream
spreads over links that are there already. Among 200,000 who are playing, the waiting are too few to be offered at all.

Simulated, 200 joiners a second for 7 s, with a 21 Mbit/s origin, three seeds, just before and at f738715:

| | Start p50, ms | Start p99, ms |
| --- | --- | --- |
| Only those who have the stream | 2,240 to 2,280 | 4,500 to 4,780 |
| **The waiting too** | 2,080 to 2,140 | 2,840 to 3,560 |

With 50 joiners a second the gain is smaller (3,600 to 4,340 → 3,140 to 3,940, six seeds). More links for each viewer would have helped
too, at a cost in statuses for the whole event; we did not try it. The price here is that hosts who never play can make up more of a joiner's
candidates, but they could already claim to have the stream.
