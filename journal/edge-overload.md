# An edge that is offered twice its limit

`edge_bench` loads a real edge by real HTTPS, DTLS and SCTP, from one IP address, with 2.5 Mbit/s of video. Each row is one run with the edge on one core, on a machine at load 60 to 260.

## HTTPS streams: 1,000 offered

| | Admitted | Played on |
| --- | --- | --- |
| Before | 207 | 0 |
| Handshakes give way, backlogs go out in longer writes, and waiting for a core counts as busy | 374; 418 | all |

Refused clients came back every second, and their TLS handshakes took the thread. The three changes were measured only together.

## Phones by data channel

| | Offered | Began | Played on |
| --- | --- | --- | --- |
| Before | 20 | 20 | 11 |
| A packet's time is at least 1 us | 20, beside 20 streams | 40 | 40 |
| The same | 300 | 251, some at the feeder | 42 |
| A viewer's cost is reckoned from a smoothed count | 240 | 218; 169 | 0; 169 |
| The feeder lends at most 30 Mbit/s | 240 | 234; 184 | 0; 0 |

The first row was no overload. Above 11.2 Gbit/s a packet's time rounded to zero, which means no uplink, so nobody ordered repairs.

One core carried about 125 phones. Those whom the shard turned away were served by the feeder, on the same core and with no admission by CPU. That was taken for the cause, and the last row shows that it was not the only one.

The next guess was that evicted members lower the mean cost. The edge's metrics, read each second, showed two other causes:

- **Joiners had no lanes for up to 5 s**, and were counted for 1.5 s. At 181 members the shard pushed 165 streams.
- **Admission was a ratchet.** The thread's load wandered between 0.64 and 0.74 with the same viewers. Each lull let a few in, and nobody left when it ended.

`CpuBudget` now prices a pushed stream and not a member, takes the higher of the last second's price and the last ten's, and holds a place for each joiner until it is served.
Orphans pass the tracker without room, so from 80% on the relay offers lanes only to those who have some. These were measured only together, at load 30:

| | Offered | Clients' cores | Began | Played on | The edge's core |
| --- | --- | --- | --- | --- | --- |
| Before | 240 | 2 | 198 | 169 | 0.88 |
| After | 360 | 2 | 219 | 0; all played about 78% | 0.79 |
| After | 400 | 7 | 184; 188 | 184; 187 | 0.72; 0.78 |

In the second row the clients used 1.55 of their two cores. Starved clients order repairs and so load the edge, which may explain some of the older rows too.

## A full line

Simulated: two edges of 80 Mbit/s, one quality, and 100 viewers who upload nothing, of whom about 55 fit. 40 are behind a symmetric NAT, and 20 have no UDP.

| Change, each on top of the last | Runs that broke promise 3 | Why the rest did |
| --- | --- | --- |
| None | 12 of 12 | A newcomer's HTTP stream displaced a loan. Its borrower had no lower rung, and was refused by HTTP |
| Loans in the lowest rung are committed | 3 of 4 | The meter of HTTP lagged a second behind the crowd, so lanes overfilled the line |
| Open streams count at once | 6 of 8 | A joiner whom HTTP had refused got a backlog by repairs, played it, and found no lane |
| No backlog without room for lanes | 1 of 8, and 2 of 12 fresh seeds, with one viewer each | See below |

After HTTP streams began at older keyframes, 12 of 24 runs broke. In two traced runs, joiners' backlogs overfilled the line, `ServerRate` cut its rate, and a borrower was evicted.
Subtracting the backlogs (the measured rate of HTTP less the booked one) from the streams' bandwidth left 7 of 24. It was not kept: that is within the noise, and its effect on a ladder was not measured.

## On a quiet machine, with one and eight cores

Three runs each at 0f580e9c, on 32 cores (AMD EPYC).

| Cores | Offered | Began | Played on | The edge's cores |
| --- | --- | --- | --- | --- |
| 1 | 350 phones | 200; 187; 199 | all | 0.65 to 0.71 |
| 8 | 2,800 phones | 1,274; 1,210; 1,265 | 1,267; 1,205; 1,260 | 5.1 to 5.4 |
| 1 | 450 streams | 449; 430; 255 | all | 0.43 to 0.60 |
| 8 | 3,600 streams | 2,657; 2,674; 2,507 | all | 4.4 to 4.5 |
| 1 | 600 streams | 260; 101; 67 | all | 0.58 to 0.72 |
| 1 | 900 streams | 81; 62; 68 | all | 0.64 to 0.69 |

By the medians, eight cores carry 6.3 times the phones of one, and 6.2 times the streams. The aim was six. With 3,600 streams the clients took 22 of their 24 cores. On eight cores, 5 to 7 admitted phones fell below 90% of the video.

**Beyond its limit, an edge admits ever fewer HTTPS streams.** With 1,500 offered it was 42 to 56. The clients had cores to spare at 600, and mostly none at 900 and 1,500.
The likely cause is that `Coordinator` charges all of the web server's busy time to the streams, and so also the TLS handshakes of those whom it refuses. In a profile, libcrypto had 38% of the edge's time.
These clients open a new connection for each try, where a browser may keep its own. This is not mended. Leaving handshakes out of that price is the first thing to try.
