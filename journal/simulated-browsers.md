# Simulated browsers

**The problem.** The first model delayed a browser's datagrams by formula: nine round trips to open a channel, and a window whose losses were drawn.
Calls cost nothing, and trackers had lines of their own. So it showed forty browsers doing well while real ones failed.

| Option | |
| --- | --- |
| Add each missing cost to the formula | It would still miss what comes of a queue: repeated calls, spent allowances, closed channels. |
| The real `Gateway` | OpenSSL does not replay, and there is no Chromium to put at the other end. |
| **The real `Switchboard`, over stand-ins that send every packet** | Chosen: `lab/sim/webrtc`. The window follows RFC 9260, with the numbers of dcSCTP's source. |

It leaves out the CPU, the page's loading (0.9 s at 80 ms), the limits on strangers, and that each real connection has a port of its own. The sizes of handshakes are estimates.

**Against real Chromium.** `scenarios/browsers-bench.toml` is the event of `bench/browsers.mjs`. No number in the model was fitted to these runs.

CAL
