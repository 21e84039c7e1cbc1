# A ladder through edges

## The problem

Edges, the HTTP stream and the CDN fallback refused ladders. An event with several qualities had none of the fast start, and its origin carried all browsers without UDP.

## How the feeder gets all rungs

| Option | Verdict |
| --- | --- |
| A Viewer for each rung | Not built. It takes a port, a link and a ticket's seat for each rung, and the count is not known at the start |
| A new node without playback | Not built. Every Swarm reads its deadlines from a Playback |
| One Viewer that plays the top rung, and holds a Swarm for each other | Chosen. It took 40 lines, and follows takeovers as any viewer does |

A shard's rungs share one uplink. Fixed shares by bitrate, as at the origin, would leave most of it to the top rung while phones want a low one. So each rung may book what the others have not.

## Changing rung on the HTTP stream

The first plan was a second request with `from`. Both streams then cross the downlink for a while, the second needs admission, and with tickets it replaces the first before the switch point.
So a small request now changes the open stream. Rungs reach an edge at different times, and the low one's keyframe usually comes first. At a switch point each waits 250 ms for the other.

## A takeover beneath an edge

Real processes with three x264 rungs, a native viewer and an HTTP stream for each (`product.edge_takeover`, two runs on a machine at load 60 to 110): a handover lost no picture.
Killing the origin lost 25 pictures in one run and 14 or 15 in the other, the same by the mesh and by HTTP. No picture came twice. The stream's `RepeatFilter` was not measured by itself.

## The WebSocket is gone

It gave a browser without UDP a whole stream, as the HTTP stream does. One thing was nearly lost with it: the origin served tunnels before its mesh, while streams got only what the mesh left.
With a booked uplink of 10 Mbit/s that is less than one stream. Reserving for every joiner's stream would evict roots all through a crowd. So a page says when it cannot reach the mesh, and only lasting streams come off the mesh's share.

## Near edges, and revoked ones

A tracker knows no distances, so a referral names up to eight edges, and a native viewer takes the first answer. In virtual time, 20 of 20 took the near one of three.

A revoked edge could keep its viewers, since they talk only to it. Asking the link's tracker once a minute would cost 16,000 DTLS handshakes a second for a million browsers.
A list of revoked names fails too, since an edge can refer its viewers to itself under another name. So the origin signs the list of addresses, and a viewer asks the tracker only when its copy is a minute old.
