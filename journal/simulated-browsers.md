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

Simulated figures are means over seeds 1 to 4. The real runs are [these](browser-uplink.md#real-chromium); those of 24 are shorter than the simulated ones.

| Real, and simulated | `decode_p50_ms` | `decode_p99_ms` | `overhead` | `play_p50_ms` |
| --- | --- | --- | --- | --- |
| 40 viewers | 174 and 177; 179 | 477 and 482; 428 | 31%; 32% | 667 and 681; 618 |
| the real run that was short of CPU | 222 | 670 | 32% | 851 |
| 24, 2% loss | 215; 240 | 825; 805 | 46%; 39% | 898; 854 |
| 24, 160 ms | 424; 438 | 1,144; 980 | 47%; 42% | 1,475; 1,262 |
| 24, a quarter phones | 189; 218 | 788; 3,245 | 36%; 35% | 903; 940 |

With phones, two of the four simulated audiences broke promise 3, and the one real audience did not. Their uplinks are drawn, and the benchmark's are spread evenly.
