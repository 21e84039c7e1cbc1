# Carrying a site's own HLS

**Problem.** Every rival plugs into the player that a site has, with its ads, DRM and analytics. mixcast had to pass opaque files through a system that is built for live MPEG-TS, without growing the origin.

All figures are single runs of `bench/rivals/carried.mjs` with real Chromiums, 80 ms apart with 0.2% loss, on four cores of a machine at load 40 to 90. They show large effects only.

## How opaque bytes travel

| Option | Judgment |
| --- | --- |
| A second kind of segment, without TS | The input log, the cutter, the splicer, the archive and the ladder all read pictures. Each would need a second path, and durability would have to be shown again. |
| A data track beside a dummy picture | A ladder copies data tracks into every rung, so each viewer would get all qualities. |
| **A NAL unit in blank H.264 pictures** | Nothing outside `mixcast-ingest` knows of it. The standby, edges, tickets and the End's check worked in their first test. It costs TS packaging, about 3% and 30 kbit/s by calculation. |

The price is a recording that no player can use, and a watch page that must be told to say so.

A segment is spread over its own duration, because every host books its uplink by a steady rate. That is the design's cost in delay: a rival fetches a whole segment at once.

## Which request is which segment

The origin and the player see different hosts, folders and signatures.

| Option | Fault |
| --- | --- |
| Match the end of the path | A stitched ad with the show's file names gets the show's bytes. `carry_test.mjs` has such an ad. |
| Have the site name its master playlist | Redirects and tokens in the path break it, and it is one more thing to get wrong. |
| Media sequence numbers | Ad insertion renumbers, and so does a restart. |
| **Prove a folder by the hash of a segment that came from it** | The first segment of each quality comes from the CDN. It would anyway, since the viewer has yet to join or change rung. |

What no proof can cover is two qualities that differ only in the query. The server refuses those.

## What each change gains

A playlist of 6 s, in segments of 2 s, at 2 Mbit/s. The share of the video that the players took from the CDN:

| Loader | Viewers | From the CDN |
| --- | --- | --- |
| Takes what the page would play, fed by a lone origin | 10 | 83% |
| The same, with an edge of one shard | 8 | 48% |
| Takes pieces as soon as they are verified, and waits longer when little is missing | 8 | 4% |

The last two changes were not measured apart. By calculation the first gains 1.3 to 2.6 s, the viewer's playout delay less a decode age of 0.1 to 0.2 s, and the second under 1 s.
The first row's machine was the busiest, so its gap to the second says little.

Asking the CDN only for the missing range turns a segment that is a little late from a total loss into a small one. It was there from the start, and was not measured by itself.

A mesh that is always late costs the viewer's line and the servers a whole second stream: in the first row they sent 4.35 Mbit/s for each viewer. So the loader leaves a mesh of which it uses under a quarter.

## Beside p2p-media-loader

Ten viewers at 0.5 Mbit/s, with uplinks of 1.5 to 20 Mbit/s, for 36 s. Both play in hls.js at the same delay. The figure is all that the CDN and the servers sent, in kbit/s for each viewer. The CDN alone sent 628. Nobody stalled.

| Playlist | Behind its end | mixcast, one shard | Of that, from the CDN | p2p-media-loader 5.1.0 |
| --- | --- | --- | --- | --- |
| 6 s | 6 s | 207 | 28 | **194** |
| 10 s | 8 s | 222 | 44 | **169** |
| 30 s | 24 s | 198 | 23 | **117** |

**The aim was half of the rival's bytes, and mixcast loses in every row.** A shard feeds two roots in each lane, which is about 2.8 copies with all overhead. The rival gets by with 1.9 to 3.1 copies.
That floor is the same for a shard of ten viewers and one of a thousand, so the comparison may turn with a larger audience. That was not measured. Nor was the aim's own case of 20 viewers.

With the shard that steers by counted places, the first two rows came to 199 and 186.

Two runs were worse, and are left out of the table because a dozen other tests shared the cores, at load 115: 611 and 898 kbit/s, with one stall. Starved tabs take their lanes from the edge.
The same happened with eight viewers at 2 Mbit/s on four cores, where the edge sent 85% of the mesh's bytes. **A mixcast tab needs far more CPU than the rival's, and a machine without it saves nothing.** The rival was not run under that load.

To try next: one root in each lane for a carried event, since the CDN is the backup that the second root exists to be.
