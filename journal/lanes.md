# Lanes instead of plain rank gates

**Problem.** Forwarding before decoding is what makes a coded mesh fast, but a sender cannot know whether its partial
rank holds anything that the receiver lacks. The first design gated each packet of a standing order on the sender's rank,
and learned the gates from useless packets. Its coarse model reached 720 to 780 ms and deadlocked easily.

**Estimate, before building.** With a frame a segment, the origin's three copies, a fan-out of about ten and 40 ms a hop,
1,000 viewers are four hops away: about 200 ms, and 100 more behind a keyframe. That needs every hop to be useful at
once, which rank alone cannot promise.

## Options

All simulated on `finals.toml`; [strategies.md](strategies.md) has the runs and the tuning of each rival.

| Gate | What decides that a packet is useful | Outcome |
| --- | --- | --- |
| Top gate (`whole`) | the sender has decoded | safe, but every hop waits for the slowest packet |
| Rank gate (`gates`) | the sender's rank has reached a learned number | works, at about twice the delay |
| **Lane gate** | a packet of *this lane* has reached the sender | chosen |
| Lanes, forwarded unmixed | the same | used only under attack, as [sealed rows](poison.md) |

A lane gate is a rank gate with a name. If a viewer orders each lane once and no lane loops, it has six edge-disjoint paths
from the origin, and random mixing along them gives full rank but for a chance of 1 in 256. So nothing has to be learned,
and nothing deadlocks. Mixing still earns its keep: any neighbor that has decoded can stand in for any missing packet, of
any lane, and a relay that lacks its own lane's packet replaces it as soon as it decodes.

## How the trees form

Options on paper: a tracker that plans them (it would have to be alive, and to know 200,000 uplinks); the receiver's choice
alone (the first to come keep the top places, whatever their uplink); an auction. We built only the auction. With 1,000
viewers and no faults (at d1d1317, `--dump-at-s 40`), the 6,000 orders were:

| Hops from the origin | Orders | Of them relays | Their mean uplink, kbit/s | Mean age in region 0, ms |
| --- | --- | --- | --- | --- |
| 1 | 19 | 19 | 6,700 | 32 |
| 2 | 196 | 188 | 5,900 | 73 |
| 3 | 1,685 | 723 | 4,350 | 111 |
| 4 | 3,427 | 235 | 4,300 | 137 |
| 5 or more | 673 | 14 | | 147 |

Nobody is told a region, yet 94% of the orders stayed inside one.

## What went wrong

- **The first run played 76% on time** with 100 viewers, though 20 worked. Joiners did not know the stream's rate until
  they had verified a segment, so they took places and offered none. Offers now carry the rate.
- **Backlog starved live packets.** A new order's past packets queued first-come with live ones. The origin's queue grew, its
  receivers looked slow, their receivers moved, and each move made more backlog. Backlog now leaves only when nothing else waits.
- **We guessed that the spare upload was ample.** It is about one place a viewer. Orders that were merely ending held half
  of that, until they stopped counting.
- **We guessed that loss would make the tail**, and tried a spare packet for the frames behind a keyframe (p99 390 → 408 ms),
  small frames first (425) and a keepalive right after each burst (415, and 3.5 points more overhead). None helped.
- **An origin with two copies instead of three** drains keyframes faster, but adds a hop: 466 ms.

Those four are single runs of a shortened finals, just before 088e7cf, where runs differ by about 10 ms.
