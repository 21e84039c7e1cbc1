# Edges as a fleet

## The problem

An autoscaler could read an edge's load, but not act on it. Each new edge needed a credential, and with tickets a ticket, both signed by the event's key.
`/healthz` fails between events and passes before an edge has a playlist, so a load balancer could not use it. A stopped edge was gone in 1.35 s, before any balancer notices, and its HLS players got errors.
All of this was known from reading, and no option below was measured. `product.edge_fleet` runs what was chosen.

## Credentials

| Option | For | Against |
| --- | --- | --- |
| One credential that many edges share under one name | No new format | None can be revoked or drained alone. |
| A pool's key signs a certificate for each replica, and only the launcher has that key | A revoked replica cannot name itself anew | Needs a launcher. A plain replica set has only one shared secret. |
| **The same, but an edge that is given the pool's secret signs its own** | Serves both | A broken-into replica of that kind needs the whole pool revoked. The guide says so. |

A replica's expiry is its pool's, so the chain adds only a key and a signature to a report. They stand at its end, so other edges' reports keep their bytes, and a tracker's vouch cannot carry them.

**Tickets.** [The first plan](revocation.md) sent the secrets in the EdgeAnswer. But a feeder also needs a pass for the origin's mesh, which only the ticket desk gives.
So a replica shows its chain there as a relay's ticket, whose subject is its name. Shards refuse such a ticket, since they know no revocations.

## Readiness

It must not fail at all edges at once, or the balancer has nothing left. So a full edge is ready, as is one in a pause or between events, and the warm-up counts only once, from the process's start.

## The drain

A redirection was the first idea for HLS players. But a player may reload the URL that it was given, and that edge is about to go. Only a shared host name moves players.
So the edge fails `/readyz`, serves on, and closes each connection after its answer, since a balancer of connections never moves one that is kept alive.
The first run of the test found that a player can get a playlist from one edge, and ask another for its newest chunk a moment too early. That was a 404, and is now held until the chunk is there.
The drain is off by default, because the documented stop takes 2 s.

## With pages

`bench/edge_fleet_pages.mjs` replaces a pool's only edge twice under two real pages, one in the mesh and one without WebRTC. Neither may miss a segment. It passed 5 of 6 runs that had two cores each, on a machine with up to 40% steal. In the other the pages showed no picture from the start, which was not traced.
Three at a time on four cores, 5 of 6 missed segments, mostly in both pages and several times, and at a load of 150, 3 of 4 failed. So it is no test of CI yet. Next: run it twenty times on idle cores, and note when each break comes.

**`product.edge_fleet` on a starved machine** failed 2 of 8 runs at a load of 65 to 120, and 10 of 10 at 150. Of 243 skips in four traced runs, 242 were of segments that the viewer held whole: it had itself been held up. The test is unchanged.
