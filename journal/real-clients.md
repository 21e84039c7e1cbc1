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

## The arena with 500 real clients

`mixcast-lab run arena.toml --viewers 500` on 32 otherwise idle cores of an AMD EPYC. At least 26% of them stayed idle. Steal was 2.9% in the first row, and under 0.4% in the others.

| Commit | Seed | Broke promise 3 | Bad minutes; worst class | Start p50 / p99 | Retry | Play p50 | kbit/s | Servers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9b5808a9 | 8601 | 66 | 42%; 79% | 1.02 / 2.5 s | 0.2% | 2.0 s | 1,365 | 56% |
| | 8602 | 9 | 17%; 49% | 0.98 / 2.9 s | 0 | 1.8 s | 1,752 | 45% |
| | 8603 | 43 | 18%; 51% | 0.95 / 2.5 s | 0.4% | 1.9 s | 1,821 | 45% |
| e74ac992 | 8601 | 304 | 49%; 61% | 1.01 / 8.3 s | 2.8% | 2.7 s | 1,090 | 66% |
| | 8602 | 244 | 46%; 66% | 1.02 / 5.3 s | 1.4% | 2.7 s | 1,156 | 59% |
| | 8603 | 140 | 41%; 60% | 1.05 / 5.2 s | 1.8% | 2.4 s | 1,251 | 59% |

The other four promises held in every run. `neighbors_max` was 23 to 25, counted by the size of DTLS records.

**The later commit is worse.** It has fewer glitches before the edge dies at 80 s, and then collapses until 110 s on every seed. In each of its runs the edges cut their rate 16 to 21 times.
Between the two commits, pages got a buffer of their own and an older first keyframe, roots got precedence, and the clients' loop changed. The likely cause is the rule by which a page with a low buffer opened an HTTP stream.
92125dbc deletes it, **and one run after that collapsed too**: at e25709b3, seed 8601 broke promise 3 for 287, with 58% of minutes bad, 1,216 kbit/s and 66% from servers.
That run was on another machine, and its clients took about 25 of the 32 cores, so a shortage of CPU is not ruled out.
The simulator shows the same collapse: at 4f159aa6, just before that fix, seed 8601 cut to 112 s broke promise 3 for 222, with 39% of minutes bad.

## Wrong turns

- The first test asserted that under 90% of the bytes came by HTTP, and failed 1 of 10 runs: pages may keep the stream beside the mesh. Its replacement measured what viewers upload, by mistake.
  Now an event without edges shows that data channels carry video.
- `product.strangers` sometimes got a reset from a starved relay. The likely cause was found by reading, and shown in `Crowded.AnotherSitesStreams…`: a full server refused a site's newcomer when another site's
  stream was the oldest connection, although that site held finished ones. The failing run itself was not reproduced.
