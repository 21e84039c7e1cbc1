# The control room stayed green when an edge had died

**Found by** the check of the screens.

**How it showed.** A killed edge left the table after 2 s, and the badge said *On air*.

**Cause.** A tracker forgets a silent edge, and could not tell a death from a stop.

**Fix.** `broadcast` remembers the edges that it has seen, across events. One that falls silent stays in the table as `gone`, and after 5 s the badge says *Edge lost*, with the webhook kind `edges`. That ends when it is back, drained or revoked. An edge that gets SIGTERM reports port 0 for its first shard, which needs no new protocol version, since it has no room by then.

The first try said that in `Feeder::handle_stop`. An event's end calls that too, so no edge was missed after the first event. A warning that lapses after some minutes was rejected, since the badge would be green while the edge is still dead.

**Cost.** An edge of an earlier release is called lost when it is stopped, and so is an idle one whose single goodbye is lost. A restart of `broadcast` forgets the lost edges.

**Test.** `product.lost_edge`.
