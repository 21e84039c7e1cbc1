# Many players of one server take a WebSocket

**The problem.** A site with seven players of one server, and a fan without UDP: six played, and none took a new title. A browser has six connections for HTTP/1.1 to a server, and each stream holds one. The seventh frame could not even load.

| Option | Against |
| --- | --- |
| HTTP/2 in the server | A library and a second framing for every answer. Browsers speak it only with TLS. A proxy in front already gives it. |
| One page fetches, and shares with the others | Seven stages are seven streams. The sharing page can close or freeze. |
| A WebSocket always | Each join pays a new TCP and TLS handshake where `fetch()` reuses the page's connection. A page cannot read a refusal, and fewer proxies pass it. |
| A WebSocket once the first request hangs | The page that suffers is not one of those that hold the connections. |
| **A WebSocket once five pages are open** | A page that has a stream by then loses it once, and resumes. |

Only the last was built. Pages count each other on a `BroadcastChannel`, which browsers partition by top-level site as they do connections. Web Locks would count exactly, but need HTTPS.

The WebSocket that was [removed](edge-ladder.md#the-websocket-is-gone) was a tunnel for the mesh, and floods of its messages were costly to read. This one only wraps the stream's bytes, and the server reads once: whatever comes closes it. Each message is a copy, which a plain stream is spared.

**Result.** In Chromium, 7 of 7 play and take the title (`product.many_players`, 20 of 20 runs). Other browsers were not tried.

**What remains.** Behind a proxy that passes no WebSocket, or in frames with an opaque origin, the limit of six stands.
