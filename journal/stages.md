# Several stages on one edge

A tournament has stages that run at once, each with its own link. One edge process for each needs a TCP port and a URL for each, and port 443 is the only one that every firewall passes.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| The uplink | One pool; a pool with a reserve for each stage; fixed shares | Fixed shares. An edge never evicts a viewer, so what a pool lends to one stage's crowd is gone when the other stage's match begins. The cost is an idle share. The pools were not built or measured |
| The shards | Every stage on every core; a core for each shard | The shards are divided. A shard admits by its own thread's time, which means little if two share a core |
| The web server | One for each stage; one for all | One. It knows only its total bytes and CPU, so they are apportioned by what each stage's site has handed it in the last second |
| Health | Fails with any stage; fails with all | With all. A load balancer would otherwise take the edge from the healthy stages whenever one is between events |
| `/live.m3u8` | The first stage's; nobody's | Nobody's. The first draft served the first stage there, and a page of the second stage would have fallen back on the wrong video. The page now names its channel |

`product.edge_stages` offers 40 streams to a stage that has room for 25 at most, and then revokes it. The other stage admits joiners throughout, and its stream loses no segment.
Not measured: one stage's crowd at the limit of the shared web threads' CPU.

HLS moved from the relay's site into `PageSite` on the way, so `broadcast` has it too. There it is only under `/hls/CHANNEL/`: at `/live.m3u8`, anyone who found the port could have watched without the link.
