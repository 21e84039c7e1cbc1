# One ticket, one viewer, across servers

## The problem

Each shard and web server kept its own record of seats. With 45 edges of 32 shards, one ticket could serve 1,440 viewers.

## Options

| Option | Verdict |
| --- | --- |
| The seat belongs to the edge that its hash names | Not built. Every server needs the same list of edges and a channel to each, seats move when an edge comes or goes, and relays and `broadcast` are no edges |
| The link's trackers share the seats by hash | Not built. Links may list trackers in other orders, and a dead tracker opens its share |
| Every server claims at all of the link's trackers | Chosen. All know them already, and the tickets' secrets authenticate a claim |

The price is that in an event with tickets, each of the link's trackers has a row for every viewer. By arithmetic, a million seats renewed every 8 s are 2,000 datagrams and 2.3 MB a second. That was not measured.

## Rules that the simple version lacked

- **A page is two clients.** Its stream opens before its viewer has loaded. The IP address cannot tie them together, since TCP may go by IPv6 and UDP by IPv4. So the page appends a random holder to its ticket.
- **A page tries several edges at once, and an orphan moves before its dead edge's lease ends.** So to enter is free for the holder, and only staying at a second place counts as a handover.
- **A pass cannot be called back,** so a shard waits for the answer. A stream can be ended, so it starts at once. Reopening it would give a backlog each time, so a refused seat waits for the answer for the next 10 minutes.
- **After a tracker's restart, a sharer who asks every second is heard first.** So a renewal beats a newcomer.

With two real edges of two shards, six more viewers with a fan's ticket decoded nothing, and the fan skipped nothing (`product.edge_trust`).
