# Beside the rivals

**Problem.** mixcast had never been measured beside another product on the same links.

**Method.** `bench/rivals/compare.mjs` sends one 720p stream of 2.5 Mbit/s by RTMP through each system to real Chromiums, 80 ms away with 0.2% loss and no NAT.
A probe reads the encoder's clock from the screen. MediaMTX 1.17.1 uses its own pages; its WebRTC leaves the AAC audio out. p2p-media-loader 5.1.0 plays MediaMTX's HLS of 1 s segments.
It plays as far behind as the playlist reaches, so the script has playlists of 5, 10 and 30 s.

**A first trial, which shows only that the script works.** Each row is one run of 10 to 15 s, at a load of about 100, with mixcast at 3fb059f3.

| System | Viewers | Delay, p50 | Click to a moving picture, p50 | Servers, kbit/s a viewer |
| --- | --- | --- | --- | --- |
| mixcast, one edge | 3 | 1.30 s | 0.67 s | 3,062 |
| MediaMTX, WebRTC | 3 | 0.09 s | 1.88 s | 2,485 |
| MediaMTX, LL-HLS | 3 | 1.61 s | 1.98 s | 2,572 |
| p2p-media-loader, 10 s | 4 | 10.41 s | 1.62 s | 1,548 |

With three viewers mixcast's servers sent the most, since an edge feeds its first viewers itself. WebRTC from a server is over a second nearer to live.

## With 20 viewers, on a quiet machine

32 cores (AMD EPYC), with mixcast at 3aa9a5b3 and an edge of two shards. Each run is measured for 25 s. MediaMTX had 10 viewers, since its viewers do not help each other.
Ranges are over three runs, and each playlist of p2p-media-loader ran once. A stall is 200 ms without a new picture.

| System | Delay, p50 | Delay, p99 | Click to a moving picture, p50 | Time stalled | Servers, kbit/s a viewer |
| --- | --- | --- | --- | --- | --- |
| mixcast | 1.81 to 1.92 s | 1.84 to 2.30 s | **0.65 to 0.74 s** | 0 | 609 to 611 |
| MediaMTX, WebRTC | **0.10 s** | **0.13 to 0.14 s** | 1.55 to 1.65 s | 0 | 2,462 |
| MediaMTX, LL-HLS | 1.61 to 1.62 s | 2.26 to 4.21 s | 1.99 to 2.05 s | 4 to 13% | 2,535 to 2,677 |
| p2p-media-loader, 5 s | 5.36 s | 5.77 s | 1.57 s | 0 | 2,150 |
| p2p-media-loader, 10 s | 10.39 s | 10.80 s | 1.59 s | 0 | 595 |
| p2p-media-loader, 30 s | 30.26 s | 30.62 s | 1.56 s | 0 | **395** |

The aim was half of p2p-media-loader's delay and server bytes at once. **That holds only against its playlist of 5 s.** At 10 s the bytes are equal, at a fifth of the delay.
mixcast's servers sent four copies in all, as they did for four viewers: two roots in each of two shards. The stalls of LL-HLS were not traced.

## Again, at 136cf02c

The same script on a quiet 32-core machine, with the systems in turn. MediaMTX's two kinds ran side by side, on 16 cores each. Ranges are over three runs, and p2p-media-loader ran once.

| System | Delay, p50 | Delay, p99 | Click to a moving picture, p50 (worst) | Time stalled | Servers, kbit/s a viewer |
| --- | --- | --- | --- | --- | --- |
| mixcast, 20 viewers | 2.85 to 2.89 s | 2.88 to 3.05 s | **0.64 to 0.66 s** (1.5) | 0 | **562 to 586** |
| MediaMTX, WebRTC, 10 | **0.09 to 0.10 s** | **0.13 to 0.14 s** | 1.59 to 1.77 s (2.3) | 0 to 0.1% | 2,461 to 2,463 |
| MediaMTX, LL-HLS, 10 | 1.61 s | 2.77 to 3.30 s | 1.89 to 1.99 s (2.2) | 2 to 10% | 2,607 to 2,690 |
| p2p-media-loader, 10 s, 20 | 10.17 s | 10.64 s | 1.57 s (1.8) | 0 | 925 |

**The page plays a second further behind live than at 3aa9a5b3.** The likely cause is [its deeper buffer](deeper-buffer.md), but that was not traced here. These links are too good to show what the buffer gains.
p2p-media-loader's servers sent 925 kbit/s where they had sent 595, in the same version. So one run of it says little, and half of its bytes is still not shown here.
[Carried HLS](carrying-hls.md#with-20-viewers-on-a-quiet-machine) has its own comparison.

## Viewers for each server core

The server is held to one core, on loopback, at 2.5 Mbit/s, and no viewer uploads. A viewer is served if it gets 90% of the video in ten seconds.
`bench/rivals/per_core.mjs` raises MediaMTX's audience in steps of 50: Chromium's own WebRTC without decoding, and a script that asks for LL-HLS by HTTPS. `edge_bench` loads the edge, at 0f580e9c.

| | Offered | Served, in three runs | Cores used |
| --- | --- | --- | --- |
| MediaMTX, WebRTC, at the last step that served all | 150; 200; 200 | all | 0.91 to 0.98 |
| One step more | 200; 250; 250 | 107; 248; 229 | 0.95 to 0.98 |
| MediaMTX, LL-HLS | 300 | 300; 300; 277 | 0.64 to 0.70 |
| | 350 | 350; not reached; 335 | 0.65 |
| Edge, data channels | 350 | 200; 187; 199 | 0.65 to 0.71 |
| Edge, HTTPS | 450 | 449; 430; 255 | 0.43 to 0.60 |
| | 600 | 260; 101; 67 | 0.58 to 0.72 |

LL-HLS did not reach the server's limit, since its use of the core had stopped rising; the clients' one thread is the likely cause. The edge stops admitting at 70% of a core.

**Five times MediaMTX's viewers a core is missed.** Of viewers that it feeds itself, an edge carries about as many. It gains only where viewers feed each other:
above, servers fed one viewer in five.

## Where mixcast loses

- WebRTC from a server is 2.8 s nearer to live, and LL-HLS 1.3 s in the median.
- With 30 s of delay, p2p-media-loader's servers send a third less. With four viewers, mixcast's send more than any other's.
- An edge that is offered too many HTTPS streams [admits far fewer than it can carry](edge-overload.md#on-a-quiet-machine-with-one-and-eight-cores).
