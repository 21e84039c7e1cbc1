# An edge that is offered twice its limit

`edge_bench` loads a real edge by real HTTPS, DTLS and SCTP, from one IP address, with 2.5 Mbit/s of video. Each row is one run with the edge on one core, on a machine at load 60 to 260.

## HTTPS streams: 1,000 offered

| | Admitted | Played on |
| --- | --- | --- |
| Before | 207 | 0 |
| Handshakes give way, backlogs go out in longer writes, and waiting for a core counts as busy | 374; 418 | all |

Refused clients came back every second, and their TLS handshakes took the thread. The three changes were measured only together.

## Phones by data channel: not solved

| | Offered | Began | Played on |
| --- | --- | --- | --- |
| Before | 20 | 20 | 11 |
| A packet's time is at least 1 us | 20, beside 20 streams | 40 | 40 |
| The same | 300 | 251, some at the feeder | 42 |
| A viewer's cost is reckoned from a smoothed count | 240 | 218; 169 | 0; 169 |
| The feeder lends at most 30 Mbit/s | 240 | 234; 184 | 0; 0 |

The first row was no overload. Above 11.2 Gbit/s a packet's time rounded to zero, which means no uplink, so nobody ordered repairs.

One core carried about 125 phones. Those whom the shard turned away were served by the feeder, on the same core and with no admission by CPU. That was taken for the cause, and the last row shows that it was not the only one.
The shard still admits up to twice what it carries. A guess, not traced: once lanes are evicted, members that cost nothing lower the mean cost, and room appears again.
