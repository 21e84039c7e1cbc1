# RTP between browsers, and what a tab costs

**Problem.** A browser's SCTP has a congestion window that takes random loss for congestion. At 110 ms and 2% a link carries 0.7 Mbit/s, less than one lane of a 6 Mbit/s rung.

**What was built.** A connection between browsers also has a PCMU track, and the standard encoded transform puts datagrams into its frames. Each needs a fresh frame, so the worker encodes silence ahead.
`FastPath` decides when to use it, and runs in the page, the simulator and the real clients alike. [The guard](guard.md) takes the window's place.

| Option | Verdict |
| --- | --- |
| Everything by RTP, with four knocks a second on every link | Idle links would carry more knocks than statuses, and a failure would make every neighbor look dead |
| Only coded packets by RTP | Keepalives would overtake them, and the receiver would take that for loss |
| Coded packets and all within a second of them; knocks only then | Chosen. A failure is known in about 1 s, and idle links never depend on it |

A first version sent any datagram that way. Padding is 1,452 bytes, which with RTP's 22 no longer fits a packet. The simulator's check of sizes found it.

## Real browsers

`bench/tab_paths.mjs`: five tabs behind NATs that decode no video, and an origin with 1.8 copies. All shared five cores of a machine at a load of 40 to 115. One run a row.

| Stream, round trip, loss | | Decoded p50 / p99, ms | Missed | Server's share |
| --- | --- | --- | --- | --- |
| 6 Mbit/s, 110 ms, 2%, one of them Firefox | before | never | 80% | 75% |
| | RTP | 257 / 426 | 0 | 25% |
| 2.5 Mbit/s, 110 ms, 2% | RTP | 147 / 343 | 0 | 24% |
| | RTP dropped by a firewall after a third of the run | 967 / never | 18% | 26% |
| 2.5 Mbit/s, 60 ms, 0.5% | before | 105 / 211 | 0 | 22% |
| | RTP | 111 / 213 | 0 | 24% |

After the firewall every link went back to its channel, which cannot carry that stream. The event had no lower rung. The rows with RTP also had turns of 10 ms, which were then taken out.

## The arena

Simulated with 150 viewers and one seed, so a difference of a few percent means nothing. With RTP, `rtp = 0.8` is set for each class of browsers. Doubled loss is 1%, and 0.4% on fibre.

| | Viewers with a broken promise | Bad minutes | Mean kbit/s | Servers' share |
| --- | --- | --- | --- | --- |
| Data channels | 5 | 9.1% | 1,499 | 71% |
| Data channels, doubled loss | 11 | 12.0% | 1,700 | 67% |
| RTP | 0 | 1.8% | 1,891 | 55% |
| RTP, doubled loss | 0 | 5.6% | 1,902 | 56% |

In both runs with RTP the lab says that too many joiners were told to retry for the figures to count.

## What a tab costs

The whole browser, in percent of a core, without the player. It also receives its own stream.

| Sends, Mbit/s | Before | RTP and turns of 10 ms |
| --- | --- | --- |
| 0 to 1.2 | 25 | 18 to 23 |
| 4.3 | 33 | 33, between 31 at 3.3 and 37 at 5.7 |
| 16 | 75 | 74 |

**Wrong guess: turns would pay.** A bare page halves its cost by sending every 16 ms. But a relay already sends in bursts, as each frame's packets come. Turns of 20 ms gave 28 to 30% at 2 to 3 Mbit/s, as without.
They add a wait to each hop, and a simulated crowd failed with them. So they are in `unlanded/sending-in-turns.patch`. The simulator's cost of a tab is unchanged, and the same for RTP.

By `perf`, of a small relay's CPU 46% is the worker, 22% WebRTC's thread, and 24% the threads that talk to the network process. Our WebAssembly and JavaScript together are 19%.
AES in JavaScript takes 38 µs a datagram, so 3 points of a core at 4 Mbit/s and 9 at 16. The bundled libsodium has no AES-GCM. Links between two browsers could use its ChaCha20 instead, which was not tried.

## Not landed: packets within 1,200 bytes

RTP's are. Servers still send a browser up to 1,480 bytes when rows are sealed, or when under 5% of the audience are browsers, and a tab's padding takes two packets.
`unlanded/packets-within-1200-bytes.patch` cuts those up, and shortens the padding. With it one of ten phones missed 3 s in `Pages.OnAModestLineKeepToOneSource`, 75 s into the run. The cause was not traced.

## Not built: both address families

A browser dials only the candidate at the address that the introducer has seen, since any other could be a third party's, who would get 4,500 bytes of checks for one short call.
A second family therefore needs a tracker that has seen both, or a call that is padded to a third of that.
