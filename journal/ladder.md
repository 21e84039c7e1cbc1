# Several qualities

With one bitrate, a shortage of upload throws viewers out, and a narrow downlink has nothing to fall back on.
[docs/ladder.md](../docs/ladder.md) has the design. All figures are simulated unless they say otherwise, with rungs of
6,000, 2,500, 1,200 and 600 kbit/s. Most are single runs of 100 or 120 viewers, where the origin sends 11% of the bytes,
which flatters the bitrate. Changes were tried in groups, so a change's own gain is known only where it is named.

## The shape

**One table of links, and a view of it for each rung.** Teaching the auction, the lanes and the fetcher about rungs would have
touched every file of the mesh. Two whole viewers would have had two pacers on one line, and 38 seats. Instead `Neighborhood` kept
its interface, and a datagram names its rung in three unused bits of the link's header. After that split, the reports of four
scenarios with one quality were identical but for wall-clock times. The other two shapes were not built.

**Six lanes in every rung.** Fewer lanes for thin rungs were not tried. At 1,200 kbit/s, control traffic is 4.2% of the bytes, against 1.5% at 2,500.

**The ladder travels with the level, and not in the beacon.** It was first written into the beacon. But a beacon changes only with a
new run, which the archive records as a restart, and the ladder is known only once the input has begun.

**The split comes after the disk.** Marking switch points in the cutter would have left a recording without keyframes if the programs did not line up.

## What failed

| First version | What happened | Now |
| --- | --- | --- |
| The downlink was judged by the receive clock's delay | After a pause, stale datagrams measured 120 kbit/s. Viewers jumped to the lowest rung, and a second fault kept them from playing it: 10 broken promises on the finals | Each datagram's own queueing counts, and a gap restarts the window |
| A climb ordered six lanes at once | It flooded a 1,500 kbit/s line: 18.5% of switches had a glitch | One lane every 350 ms: 2.4%, with the row below |
| Carriers were recruited by an integrator | The strong climbed before carriers came, and the base rung stalled for 3 s | Their share is computed from the census at once |
| Unknown uplinks were taken for 4,500 kbit/s | 50 viewers of 1,500 to 2,500 who came within 2 s began too high: 89% bad minutes | 2,000 kbit/s: none bad. A richer audience now starts low, and climbs within about 15 s |
| A climber gave no upload until it had switched | Browsers never left 480p: 1,219 kbit/s | A climb to the base rung brings 60% of the uplink: 2,228, on another seed |
| Carriers were called to a rung that everybody was leaving | They starved the new base rung, and the level fell again. Climbing back took 35.5 s | Those who are about to climb get none, and the yield rests after a move: under 30 s |
| After a jump, a viewer waited for the next keyframe | From 8,500 to 1,500 kbit/s the queue took 3 s to drain. Step down p99 4,660 ms, 3 broken promises | A flood is measured in 100 ms, and the last switch point is fetched: 3,100 ms, none. The auction changed between the two runs too |
| A viewer left a rung below 1.35 times its rate, and 12% loss meant a full link | On lines of 1.4 to 1.8 times the stream, with 50 ms buffers and a keyframe every 8.3 s, promise 3 broke on 12 of 12 seeds, at 840 to 1,570 kbit/s | 1.1 times, and 25%: it broke on 2 of 9 other seeds, at 1,980 to 2,190 |
| Giving up a piece counted as saying something | Its numbers were unknown, so nothing was said: one silent stall | Only an event counts |

A cut-off computed from reported uplinks was rejected in [shedding.md](shedding.md). Here it is only the first guess, and outcomes correct it.

## Where it stands

These runs had the downlink's earlier thresholds of 1.35 and 12%.

| Audience | Promises | Mean kbit/s | Decode p99, ms | Bad minutes | Switches with a glitch |
| --- | --- | --- | --- | --- | --- |
| 300 on uplinks of 1,000 to 8,000, with the finals' churn; seed 71 | held | 2,598 | 329 | 6.6% | 0 |
| 200 on uplinks of 1,000 to 4,500, with the finals' churn; seed 71 | held | 1,234 | 276 | 3.4% | 0 |
| 100, half of them phones, a fifth narrowed to 1,500; seed 3 | held | 3,611 | 292 | 0.5% | 0 |
| 100, nine tenths in browsers; seed 3 | 1 broke promise 3 | 1,901 | 592 | 3.4% | 1.2% |
| 100 on Wi-Fi with hiccups; seed 3 | the silent stall above | 2,743 | 687 | 5.8% | 16.7% |

A browser's estimate of its uplink grows only with use. Their mean seems to sit at the border of two rungs: half of their time is spent in each.

## Real processes

`tests/product/ladder_test.mjs` sends x264 in three sizes with two languages. FFmpeg gets every picture once, and all audio, across two switches.

One run of `mixcast-lab run` had 16 viewers, a standby, a handover at 17 s, a fifth narrowed at 26 s and a crash at 42 s, on seed 83. The machine's load was 188.
Promises 1, 2 and 4 held. Three viewers missed one second each, outside any excuse. The handover paused the picture for a median of 209 ms, and at worst 1,032:
a retired origin does not push its successor's pieces. The export was not the input byte for byte: in a second run, it held 25,192 bytes twice at the handover. That was a fault in joining inputs of several programs, and is mended. The cause of the missed seconds is not known.

Chromium found two faults that no simulation could. The HTTP stream had been starved of pieces, and still answered, so a page without UDP waited on it for ever.
It now refuses. And the page took an empty version for the end of the event. Players are now sent none.
