# Browsers as real processes

Only the simulator could run a crowd at edges. Chromium takes half a core, so 32 cores hold about 60.

| Option | Verdict |
| --- | --- |
| The page's JavaScript under Node | Not built. It needs a WebRTC library for Node, and a port for each connection, which the lab's NATs do not model |
| A native client with rules of its own | Not built. It would be a third copy of the page |
| The simulator's page on real sockets | Chosen. `Page` gets its HTTPS and its tab from a `Browser`. `SctpChannel` translates the packets of the simulator's `Association`, so both have one congestion window |

Most of a client's CPU goes to waking up. One process for each takes 3 to 5% of a core in the arena. 120 in one process took 1.3% each, at 0.7 Mbit/s on loopback.

## A client must answer at once

The first loop was a native viewer's: a turn every 4 ms, and up to 16 ms on a busy machine. The arena's classes, 60 viewers, one edge, no faults, 50 s. Each row is one run at load 90.

| | Decode p50 from 10 to 45 s | Repairs | Bad minutes |
| --- | --- | --- | --- |
| Simulated | 134 to 178 ms | 6.7% | 0 |
| Turns of 4 to 16 ms | 326 to 586 ms | 15.5% | 36% |
| Turns of 1 ms | 212 to 254 ms | 6.8% | 34% |
| Woken by its sockets, at most once a millisecond (chosen) | 206 to 234 ms up to 30 s, and then up to 810 | 16.4% | 79% |

In the last run, clients waited twice as long for a core as in the one before. That its last 15 s are the machine's fault is a guess.
The mesh is far more sensitive to a slow host than the added milliseconds suggest, and the simulator's hosts answer in no time.

## Where the simulator is too kind

- **Real video is 40 to 70 ms older**, by HTTP too. The first joiners settle about 400 ms behind live, and in all three runs they stalled at their first keyframe from the mesh. Simulated ones did not.
- **A simulated server never stalls.** On the busy machine, `LoopRate` took stalls for the CPU's limit: two edges cut their rate in the same tenth of a second while they sent 45 Mbit/s, and lowered the lent rung.

With the slow turns, `arena.toml` with 120 viewers broke promise 3 for 63 real clients and 6 simulated ones. No run broke promise 1, 2, 4 or 5.

## Wrong turns

- The first test asserted that under 90% of the bytes came by HTTP, and failed 1 of 10 runs: pages may keep the stream beside the mesh. Its replacement measured what viewers upload, by mistake.
  Now an event without edges shows that data channels carry video.
- `product.strangers` sometimes got a reset from a starved relay. The likely cause was found by reading, and shown in `Crowded.AnotherSitesStreams…`: a full server refused a site's newcomer when another site's
  stream was the oldest connection, although that site held finished ones. The failing run itself was not reproduced.
