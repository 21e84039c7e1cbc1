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

## With 20 viewers, on a quiet machine

`FANS=20 KBPS=2000` of `bench/rivals/carried.mjs`, for 60 s, on a quiet 32-core machine. The two systems ran at the same time, on 16 cores each, and changed halves for the second runs.
The first runs are of 34545ce3, and the second of 136cf02c. Figures are kbit/s for each viewer. Nobody stalled.

| Playlist | mixcast | Of that, from the CDN | p2p-media-loader 5.1.0 | mixcast's share of that |
| --- | --- | --- | --- | --- |
| 6 s | 379; 588 | 113; 317 | 1,248; 1,293 | 30%; 45% |
| 10 s, one run | 343 | 79 | 897 | 38% |
| 30 s | 263; 261 | 0; 0 | 972; 937 | 27%; 28% |

**The comparison turned, and the aim of half holds in all five runs.** The edge sent 252 to 258 kbit/s a viewer in each, which is 2.4 copies. Only the CDN's part varies, and why it tripled in one run was not traced.
The rival took 8 to 12 copies, where it took 2 to 3 of the small stream. A guess is that a quarter of these uplinks are narrower than the stream, and were not before. It had its default settings.

## Where the bytes go

One run with four Chromiums at 0.4 Mbit/s and a playlist of 6 s, on three cores of a machine at load 100. A *copy* is what one player takes.

| Sender | Copies | The least possible |
| --- | --- | --- |
| The edge's 12 lanes | 2.4 | 1.2, with one root in each lane |
| The edge's HTTP streams | 1.0 | 0. It equals one viewer that stays on its stream, probably for lack of CPU. |
| The CDN's segments | 0.5 | 0, once all have joined |
| Playlists, and the headers of TCP | 0.15 | The rival has them too. |

With 20 simulated browsers at 2.2 Mbit/s (one seed, without a CDN), the edge sent about 1.6 copies, and 1.45 with one root in each lane.
**So the aim of half needs a rival that takes at least 2.4 to 3 copies.** With ten viewers it took 1.9 to 3.1. Nothing in the loader can change that floor.

`EDGE_KBPS=30000` makes the benchmark's shard so small that it feeds one root in each lane. The shard does not know that an event is carried, so that is no default yet.

To try next: one root in each lane for a carried event, since the CDN is the backup that the second root exists to be.

## Faults

| What happens | Test |
| --- | --- |
| Peers poison the mesh, until a fan's viewer has met poison; every peer that feeds the fans is killed | `carry_peers` |
| A peer's tab crashes; every server is killed; AES-128; an ad with discontinuities; signed addresses; a redirect | `carry` |
| Byte ranges, fMP4 with its audio apart | `carry_access`, `hls_input` |
| A changed init segment | `hls_ads`, as an input. When carried, init segments come from the CDN. |
| Signatures expire; the packager stalls, or begins anew with the same names; a failover | `carry_servers` |

A test of stalls on starved cores cannot tell the loader's fault from the decoder's by the picture alone. So these tests also watch the buffer, which only the loader can empty: with a reserve of 4 s it must stay above 1 s.

## The seam of a failover

The outside check once found part of a segment missing from an export that succeeded. The pictures of both servers have the same slices and timestamps, so the splice is exact. But each begins to spread a segment when it has fetched it,
and they poll 200 ms apart. Whenever the standby was the sooner, the bytes in between were in neither half. The export had been told to trust every seam of a carried event, so it said nothing.

| Option | Judgment |
| --- | --- |
| Only check the export | Honest, but by calculation nearly half of all failovers would leave End at 202. |
| Both spread a segment over the same pictures | They share no time for it. A playlist need not have dates, and any rounding of the fetch time has an edge. |
| The export takes the missing parts from the standby's kept input | It needs pictures that no server sent, or old ones out of order. Live players would still lack those bytes. |
| A new primary sends its last segments again | It cannot know how much is needed, and live cargo would wait for seconds. |
| **A standby spreads each segment 1 s later, and the export checks hashes** | The seam repeats cargo, which has its own offsets. Players get it up to 1 s later, until the new primary has caught up. |

On virtual time, no seam among 150 loses anything while the standby is between 0.9 s sooner and 0.6 s later. A primary that was over 1 s later still leaves a hole, which the export now names.

**Next.** Mend that rest from the kept input, if anyone comes to need a carried archive. Nothing reads one today.

A real pair shows that rest in three ways, each once: a primary whose packager answered 503 until the failover left out three segments, and one whose segments took 1.7 s left out one and two at a handover. End was 202 each time.
Sending the last 13 s again after each takeover was thought through, and not built. It adds about a quarter to every viewer's stream for 43 s, just after a failover. A stop in that time must not wait for it.
And it would mend the one segment by which the export sees a longer gap, which would then pass in silence.
