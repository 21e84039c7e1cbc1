# A shard outlives its edge

**Problem.** When an edge died, its whole mesh had no source until its viewers had joined another shard: three handshakes, and 2 to 4 s.

| Option | Verdict |
| --- | --- |
| Every orphan takes the HTTP stream of another edge | Kept only as the last resort. By arithmetic the arena's edges have a third of the bandwidth for it |
| Half of the roots always take their lanes from a second edge | Not built. It costs that edge two streams of every rung for good, and the other half still break |
| **Whoever takes lanes from the edge keeps an idle link to a backup shard** | Chosen. An idle link costs a status each 600 ms, and failover is one order |

The whole mesh has one backup, so its ledger and level stay in one place. Viewers behind a symmetric NAT load the edge itself, so each draws its own.
The backup's relay id comes from the backup, in answer to a request that joins nothing. Edges' reports would otherwise have had to carry an id for each shard.

## Measured

Simulated: the arena's audience and faults with its 720p rung alone, 400 viewers, two edges of 500 Mbit/s, 60 s, seed 1. One edge dies at 40 s. The second row also has the first version of [lending](lending.md).

| | Viewers whose first stall is at the death | Bad minutes | Broke promise 3 |
| --- | --- | --- | --- |
| Before | 128 | 47% | 6 |
| With the backup | at most 2 in any second | 10% | 2 |

## Surprises

- **Roots of a shard took lanes from the origin.** A supplier one hop from the source counted as near the origin, so any broken lane at an edge led there, and the origin charged no toll.
  In `browsers.toml` with an edge, native viewers held 0.2 to 0.7 lanes each at the origin. It now counts as a second backup.
- The first test on real processes passed without the backup, even at a delay of 700 ms: eight viewers on loopback are simply served by the origin. It now checks who granted the lanes, and when.

## Pages at a feeder

`product.edge_browser` failed 3 of 20 runs on three cores each: after its edge's death the page reached the new shard, but took only one to five lanes there.
It had met the new edge's feeder in the origin's mesh, and a feeder's lanes bear no toll. Waiting until the new edge had room did not help (1 of 8 of those runs).
A feeder now answers no browser, and the test passed 40 of 40, twelve of them under the sanitizers. A toll on all servers would cover native viewers too, but no message marks a server.

## Leads to edges, and orphaned roots

A root named its backup edge in leads, and a viewer that had moved still had a link to its old edge. Either way a server passed for a viewer, and its lanes bore no toll. Leads now name no edge, and `KnownEdges` remembers former ones.
Parting with a former edge was the other option. It would cut the lanes that still hang on it, where a toll only moves them.

When an edge dies, every offer in its shard is stale, since all go back to it. A root that forwards the lane now heeds only edges for half a second.

Simulated: 120 of the arena's viewers and two edges, of which one dies in a crowd; six seeds each.

| | Bad minutes | Servers' share | Runs that broke |
| --- | --- | --- | --- |
| Neither | 1.43% | 69.3% | 1 |
| No leads to edges | 1.13% | 68.8% | 1 |
| And orphans go to the backup | 0.67% | 69.4% | 1 |

These differences may be noise. In so small a shard most bytes are the edge's anyway. With 60 native viewers at a delay of 1 s, nothing was missed with or without the orphans' rule, and the decode p99 fell from 350 to 323 ms (eight seeds).
No story was found that fails without that rule, so it has no test. Remove it if it gains nothing once the arena plays higher rungs.
