# Edges

Every tracker held the whole audience, a link named at most 16 of them, and a crowd of browsers had no server to lend it its first seconds.

## How an edge joins an event

| Option | Verdict |
| --- | --- |
| The origin announces to each shard, as to a tracker | Not built. 1,440 shards would take 5,760 signatures a second, and the origin would have to learn of each. |
| **The edge is a client: a relay, which reports to the link's trackers** | Chosen. The beacon, the clock, failovers and the secrets for tickets reach it as they reach any relay. The announcer gained only the list of revoked names. |

The list of edges is not signed. A viewer believes a referral because it trusts the tracker that sent it. So an altered edge can keep its viewers after a revocation.

## What a shard's relay is

A whole `Viewer` in each shard would order lanes from the feeder over loopback, and would need rules against ordering from its own viewers. Instead a shard is
handed verified segments, and pushes them as the origin does. The obstacle was seals, which only the key can sign. But their tree follows from the segment, so the
feeder always orders sealed lanes, and a shard rebuilds all seals from the one signature.

## Simulated

400 viewers, two edges, seed 4601, one run each. The simulator has no HTTP stream, so these browsers start by data channel, by way of the link's tracker.

| Audience | Broke promise 3 | Servers' share | Start p50 / p99, s | Stretches without a glitch |
| --- | --- | --- | --- | --- |
| That of `browsers.toml`, 70 s | 0 | 17%; about 12% once settled | 1.2 / 3.0 | 93% |
| 40% phones, Wi-Fi, large keyframes, 60 s | 0 | 49% | 2.2 / 5.0 | 45% |
| The same, and one edge dies | 21 | 48% | 2.2 / 5.8 | 42% |

The aim for the first row is 2%. A tenth of that audience are phones behind a symmetric NAT, and 12% is about what they take. That they stay at the edge is a
guess from this figure, and was not traced.

**An edge's death.** A traced phone, 170 ms from the surviving edge, gave its shard up after 1.3 s. It then needed 0.8 s for the link's tracker, 0.8 s for a channel
to the new shard, and 0.5 s for a link, and skipped 21 segments. Asking a silent shard after 345 ms instead of 800, and repeating after 200 ms instead of 500,
left 20 broken in place of 21, so that was not kept. The handshakes are the cost. The cures are the HTTP stream, and roots at a second edge.

**A stopping edge.** With 20 phones that take all lanes from it, 18 had no glitch when it evicted them at once. Evicting after 550 ms, so that it serves until
1.35 s, gave 19 in four shuffles and 18 in one. SIGTERM must end the process within 2 s, which is too short for the furthest.

## Real processes

On loopback, on a busy machine. Eight native viewers at a delay of 4 s kept all promises through one edge's SIGTERM and the next one's SIGKILL.
A Chromium without the HTTP stream showed fresh pictures from a second edge 3.6 s after the first was killed.
With the page that turns to the HTTP stream, the picture's age rose only from 234 to 824 ms (one run).
An edge that was told of 100 Mbit/s was asked for 240 HTTPS streams of 0.7 Mbit/s. It admitted 107, sent 78 Mbit/s, and each got the same bytes in 6 s.

## Tickets

The stream at first kept its own record of tickets in use, also in `broadcast`. So one ticket served a page in the mesh and another on the stream. A joiner
needs both at once, and the request does not say which viewer it is. Until it does, `broadcast` serves no stream in an event with tickets.

## The ledger

Each of the origin's statements walked every host that it had asked about, six times or more. One walk now serves all lanes, and a statement pays for 512 hosts of it.
Below that size every statement still gets a fresh survey, so small events run exactly as before.
