# What a browser's lines can carry

All figures are simulated.

## A slow uplink

**Problem.** In the [wide sweep](wide-sweep.md), browsers on slow uplinks kept queues of 200 to 900 ms. A count of the bytes that leave a tab showed two causes.
SCTP's acknowledgments took 80 to 300 kbit/s, and nothing booked them. And `RateRamp` judged no line before it had proved 30% of its guess of 2,000 kbit/s, which a line under 600 never does.

Each rule ran alone. The sweep's eleven failures ran with two shuffles each. The other audience is 50 browsers at 4 Mbit/s, 60% of them with uplinks of 600 to 2,200 kbit/s and the rest with fibre, on four seeds.

| Rule | Violations in the sweep's failures | The other: violations | Decode p99, ms |
| --- | --- | --- | --- |
| None | 155 | 17 | 5,702 |
| **Book 56 bytes for each message received** | 143 | 9 | 3,874 |
| **A long standing queue always lowers the estimate** | 135 | 9 | 4,348 |
| Dial nobody while a queue stands | 148 | 18 | 5,618 |
| At most four channels opening at once | 145 | not run | |
| No padding while a queue stands | 152 | not run | |
| All but the fourth, and booking handshakes and up to 95% of the line for control | 108 | 6 | 4,328 |

We kept the first two. As tried, the second also let another program's queue cut an idle browser's estimate to the floor, so it now applies only while the browser sends at its rate. Together they give 7 violations and 3,702 ms. Even with all the rules, 20 of the 22 runs still broke promise 3, since most have other causes. The guess that handshakes feed a collapse was wrong: they were 140 kbit/s, but stopping them gained little.

## Lanes that share a link

**Problem.** In that audience, every browser with fibre served 12 receivers and about 12 lanes, though it had measured 20 Mbit/s. Each further lane on a link between browsers
counted as two round trips late, so receivers spread their lanes until all seats were taken.

The first audience is 80 viewers at one edge: 42% with fibre or cable, 13% with DSL, and 45% who upload nothing (three seeds). The others have no edge (four seeds).

| Cost of a further lane | 1,200 kbit/s: servers' share, decode p50 | 2,500 kbit/s | 30 browsers, 2% loss: play p50 | 50 browsers, 4 Mbit/s: decode p50 |
| --- | --- | --- | --- | --- |
| Two round trips | 16.2%, 216 ms | 22.0%, 309 ms | 1,384 ms | 452 ms |
| Nothing | 14.5%, 187 ms | 18.3%, 285 ms | 1,776 ms | 618 ms |
| **Two round trips × the lane's share of a 24 kB window** | 14.5%, 192 ms | 19.7%, 289 ms | 1,359 ms | 440 ms |

No cost for viewers who pass nothing on, and a price of 100 ms for a new supplier's seat, gained nothing beyond the noise of two seeds.
We had expected far more than a tenth. The seats were not the only limit: with no cost at all, strong browsers served 13.0 lanes against 12.4.
SCTP's window is the larger one at high bitrates. Without it, the audience at 4 Mbit/s decoded in 191 ms instead of 393, and repair fell from 14.6 to 2.1% (one seed).

## A joiner's first delay: tried and dropped

With an edge, nearly every glitch lay in a viewer's first 6 s. A joiner that has met only the edge knows no neighbor's peak decode age, hurries toward live, and stalls when its lanes move to viewers.
So the edge offered its shard's typical peak to joiners. Bad minutes fell from 15.6 to 7.2% (40 browsers, eight seeds).
Then the lab began to model the page's start on the HTTP stream, which covers those seconds. With that model the rule gained nothing clear (5.4 against 4.4%, and 0 against 0.8%),
and it raised the servers' share by three points. Native viewers at an edge gained nothing either.
