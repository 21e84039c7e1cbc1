# The first picture, and the handover to the mesh

**Problem.** A real Chromium with an empty cache needed 2.4 s from the click to a picture, at an RTT of 80 ms and 20 Mbit/s. It first loaded 595 kB of code, and then
opened a channel to a tracker and one to a neighbor: about 26 round trips. The target was 0.8 s, with nothing unverified shown and no glitch when the mesh takes over.
The floor is about six round trips, or 0.5 s: TCP, TLS, the page, the request, and slow start for the page and the keyframe.

## Who paces the first seconds?

| Option | For | Against |
| --- | --- | --- |
| Draw a still from the stream, and start the usual player later | 2 kB of script | The picture stands for 2 s |
| Pace in JavaScript, then pour the stream into the viewer and let it take over | One playback logic from then on | The viewer starts at a delay of its own, so the picture jumps. A viewer that plays no longer proves that the mesh works. Browsers without WebAssembly need the script's pacer anyway |
| **Pace in JavaScript, run the viewer untouched beside it, and splice by segment number** | The player has one stream and one clock. The way back to an edge is the same code | Both ways carry the stream for a second or two. Five of `Playback`'s constants are written twice |

Only the last was built. The script's delay glides to the viewer's at 8%. Once they meet, segments pass through at once, so a page on the mesh behaves as before.

## Measured

`bench/first_picture.mjs`: real Chromium behind a NAT, 0.5% loss, an RTT of 80 ms, and 720p at 2.5 Mbit/s with a keyframe each second. The machine's 32 cores had a load of 80 to 105.
Medians in ms, with the range. "Moving" is the first picture that is drawn after the curtain has gone.

| Downlink, server | Joins | The page has come | First picture | Moving |
| --- | --- | --- | --- | --- |
| 20 Mbit/s, `broadcast`'s own HTTPS | 7 | 366 | 618 | **677** (618 to 941) |
| the same, again | 5 | 364 | 659 | 718 (645 to 763) |
| 20 Mbit/s, nginx with HTTP/2 | 7 | 359 | 610 | 650 (611 to 1,080) |
| 6 Mbit/s, own HTTPS | 5 | 360 | 617 | 658 (623 to 808) |
| 20 Mbit/s, plain HTTP | 7 | 274 | 1,020 | 1,245 (1,052 to 1,489) |
| 20 Mbit/s, the stream from an edge on another host | 7 | 360 | 903 | 943 (854 to 1,231) |
| the same, when the page's first bytes connect to that edge | 11 | 354 | 839 | **872** (832 to 1,336) |
| 20 Mbit/s, the page and the stream from one edge | 9 | 359 | 665 | **703** (630 to 745) |

A second host misses the target by a round trip, since it needs its own TCP and TLS handshakes.

The test pattern's keyframes are light. A keyframe of 150 kB would take one or two round trips more. Plain HTTP fetches the verifier and mpegts.js on new
connections, and Media Source wants a buffer before it plays.

| Downlink | The stream is closed after | Longest pause between pictures in the first 14 s, each join |
| --- | --- | --- |
| 20 Mbit/s | 3.1 s (3.0 to 3.7) | 59, 60, 61, 61, 155 ms |
| 6 Mbit/s | 4.7 s (3.7 to 11.6) | 59, 111, 136, 257, 275 ms |

So a joiner costs the server about 1 MB. At 6 Mbit/s the line is nearly full while both ways carry the stream, which is the likely cause of those pauses.

## Wrong guesses

- We expected that the page had to fit the first congestion window of 14 kB. With the whole player, the controls and the mesh's signalling it has 28 kB, which costs it one more round trip.
  But the stream then inherits that wider window, and the result equals that of a prototype of 2.2 kB without clock or audio (0.67 s). So the page was not split further.
- The splicer first began to follow the viewer as soon as one of its segments came exactly when it was due. A viewer that starts hands over its backlog in a burst, so one always did,
  and the picture jumped. It now waits until the viewer has finished hurrying.
- `broadcast` gave a third of its uplink to streams and another third to WebSocket tunnels. An old test, that a second fan without UDP has to wait, caught it.
- A page that tried a tunnel and came back to its first viewer read that viewer twice. Each reader ended the other's stream, in a loop that froze the tab. An independent test found it; the stand-in viewer had not ended its streams as the real one does.

## Not done

- A page on the mesh holds no video beyond the viewer's. When it is cut off, it notices after 600 ms, and then needs a request: a freeze of 0.8 s on virtual time.
- Feeding the viewer the stream's segments would spare the mesh a joiner's backlog, and a narrow line the double load.
