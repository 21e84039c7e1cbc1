# Where the bytes go, and why the edge is not asked later

**Problem.** A shard sent 1.75 to 1.9 bytes for each that was played, and servers sent 30% of the played bytes.
Counters in `Exchange` and `Swarm` gave the account. It is simulated: one shard of the arena's audience, 130 viewers for 70 s, on data channels, with an early form of the counted places.
The figures are percent of the played bytes, roughly, as the mean of two seeds.

| Sent and not played: 74 | |
| --- | --- |
| **A second rung**, which a carrier takes in order to pass it on, or a viewer while it moves | **22** |
| Headers of coded packets: IP, UDP, DTLS, SCTP, the link's and the segment's, and coefficients | 17 |
| The origin's feed, and the page's own files. Both shrink in a longer event with larger shards | 7 |
| Redundant packets, and repairs that came after their segment | 3.5 |
| Statuses and notes; keepalives are 0.2 | 3 |
| Padding for probes | 1.5 |
| Not counted apart: SCTP's acknowledgements, handshakes, HTTP streams beside the mesh, loss, and what was still in buffers | 20 |

Spares, repairs and statuses, which were the suspects, are small. A carrier of 720p takes six lanes and three seats, and gives 13 to 16 lanes. One that took only the lanes that it passes on would save
most of the 22, but it could not verify, and a sealed row does not fit one of Chromium's packets. [It would take too many seats](few-carriers.md). RTP removes the acknowledgements and half of the headers.

The edge's coded packets were 12: roots 4.4, phones behind symmetric NATs 3.2, loans 2.5, repairs 1.2, and backlogs 0.5. So to ask it later could save 4 points at most.

| The edge is asked | Servers, % | Bad minutes, % | Broke promise 3 | Without the rule |
| --- | --- | --- | --- | --- |
| For a lane after 0.9 s, or 5 s for a joiner; for a repair at an age of 1.7 s; its toll is 400 ms higher (one seed) | 31.2 | 6.0 | 5 | 32.8; 3.0; 1 |
| The same with 0.5, 1.5 and 1.4 s, and 200 ms | 27.2 | 3.7 | 4 | 30.0; 1.4; 1 |
| Only for a lane after 0.5 s, and the toll | 31.1 | 3.3 | 5 | 29.6; 2.5; 3 |
| Only a joiner's or a mover's lanes after 2.5 s, and repairs at 1.4 s | 31.6 | 23 | 29 | 29.6; 2.5; 3 |
| Only repairs at 1.4 s | 30.5 | 9.7 | 2 | 28.7; 4.4; 1 |

Each row but the first has two seeds. **None was kept.** A lane that waits is late for everyone below it, the shard then books less, and the viewers who step down take HTTP streams and loans.
An earlier experiment had gained 2.5 points by these rules, with a level that did not follow lateness.
