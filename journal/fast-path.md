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
AES in JavaScript takes 38 µs a datagram, so 3 points of a core at 4 Mbit/s and 9 at 16. The bundled libsodium has no AES-GCM.

## ChaCha20 between browsers

| Option | Verdict |
| --- | --- |
| WebCrypto's AES | Every datagram would wait for a promise |
| AES in WebAssembly | A cipher of our own to keep, and still without AES instructions |
| No inner cipher between browsers | The introducer could read and forge the link |
| ChaCha20-Poly1305 on every link with a browser | An edge would pay for what saves a tab one or two points |
| **ChaCha20-Poly1305 where both ends are browsers** | 5.6 to 8.2 µs for 1,100 bytes, against 44 to 78, in Node on a busy machine |

By arithmetic that saves a tab 2.5 points of a core at 4 Mbit/s, and 7 at 16.
`quiet.sh tabs` of [the rig](unlanded/edge-rig.patch) measured five whole tabs on a quiet machine of 32 cores, old (b2691eab) and new in turn, three times. The benchmark of the next section ran beside it, on other cores.

| Percent of a core, at the Mbit/s sent | Old | New |
| --- | --- | --- |
| A stream of 2.5 Mbit/s: the busiest tab | 38 at 4.3; 42 at 3.9; 51 at 5.7 | 36 at 3.6; 38 at 3.6; 42 at 5.0 |
| A stream of 6 Mbit/s: the tab nearest to 4 Mbit/s | 59 at 4.2; 62 at 3.3; 70 at 3.9 | 56, 57 and 55, each at 4.2 |
| The same: the busiest tab | 93 at 13.1; 93 at 10.8; 94 at 9.8 | 72 at 8.8; 80 at 11.6; 79 at 10.5 |

**Both aims are missed:** 30% at 4 Mbit/s, and 55% at 16. No tab sent as much as 16. The estimate that the first aim would barely be met was wrong.
The gain is clear only with the heavy stream, and it is not the cipher's alone: the new code has other changes, and its cores waited less for the host (3 to 7 s a run, against 15 to 48).
The simulator still charges the old cost. The rest is the browser's own: each datagram crosses two threads and a process.

## Real pages while RTP fails

`bench/rtp_fails.mjs` runs ten Chromiums and two Firefoxes in a ladder of up to 6 Mbit/s, at 110 ms and 2% loss, and drops all RTP halfway.
Its first run, with three pages on a starved machine, found that after a switch of rung a page's segments were not the published bytes. The viewer renumbered their continuity counters, as `watch` must for other players. The page's players need none of that, so it is off there.

On a quiet machine of 32 cores, old (b2691eab) and new in turn, three times, with 35 s in each half:

| | Old | New |
| --- | --- | --- |
| Pages with a broken promise, of 12 | 12, 12, 12 | **0, 0, 0** |
| Of those, pages that were not smooth | 5, 9, 4 | |
| With RTP: segments in the 6 Mbit/s rung | not known | 99.8, 95.7, 88.2% |
| With RTP: segments missed | 0, 0.1, 2.6% | 0.2, 0, 0% |
| With RTP: the edge's bytes for each played | not known | 0.09, 0.11, 0.14 |
| Without: segments at 2.5 Mbit/s; at 0.6 | not known | 0, 78, 78%; 98, 18, 14% |
| Without: segments missed | 5.0, 9.9, 5.7% | 0.2, 0.1, 0.1% |
| Without: the edge's bytes for each played | not known | **4.75**, 0.75, 0.75 |

The old pages renumbered their counters, so each broke the promise of exact bytes, and most of their segments match no rung.
**The aim of no broken promise is met.** But without RTP the mesh saves little. In the worst run nearly all fell to the lowest rung, while the edge sent almost five times what they played. That was not traced.

## Packets within 1,200 bytes

Servers cut longer datagrams up, and a tab's padding is shorter. A first try at this made one phone of `Pages.OnAModestLineKeepToOneSource` miss 3 s, which was not traced. It passed on the later code.

## A NAT that rebinds

The browser notices nothing, since a host answers ICE's checks from any port. Its pings failed after 1.5 s, and it dialed again.
Finding the channel by ICE's user name would wait for the next check, up to 2.5 s. So a record from an unknown port is tried against the members at that IP address whose numbers it would continue, and the channel keeps its name.
A new IP address still needs a new channel: following it would let a client aim the stream at a stranger. Only a unit test has run this.

## Not built: both address families

A browser dials only the candidate at the address that the introducer has seen, since any other could be a third party's, who would get 4,500 bytes of checks for one short call.
A second family therefore needs a tracker that has seen both, or a call that is padded to a third of that.

Three things stand in the way. A tab learns its other address only from a STUN server of that family, and hosts answer a bare request only from a site that has a channel, since the answer is longer. A shard has one address, so the link's trackers would get a request for each of a million viewers' connections.
And the mesh knows a viewer as captive or not, where a phone with IPv6 is captive only toward some. The next step is an edge that reports an address in each family, and a tab that opens a channel to both.
