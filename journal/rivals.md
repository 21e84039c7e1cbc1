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

**What is left.** Run it with dozens of viewers on a quiet machine, three times. Viewers for each server core need clients that are lighter than Chromium.
