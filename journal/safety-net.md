# The safety net

**The problem.** Real browsers took 3.4 to 4 s to start, and played 2 to 3 s behind at 2% loss or 160 ms. A relay that starts joiners over
data channels gained 1 s, but costs a handshake and 1.9 MB a joiner on our own servers. A CDN does that job already, if it is given files.

## Choices

Only the first option of each row was built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| When to fetch | One rule: a segment that is 700 ms old and missing. | Modes (starting, repairing, shed), each pair with a handover to get right. |
| Files | One segment, or an aligned four. | Slices of time: a lost frame costs a whole slice. Only single ones: 30 requests a second, and six connections make 37 at 160 ms. |
| The clock | The trackers'. | The net's. It would save about a round trip, but no cache can keep it, and a net could then pass old video for live. |
| Tickets | A secret folder, which comes with the pass. | Encrypted files: anyone could run up the bill. A session for each viewer, as for HLS: no cache can share it. |
| The cap | Trackers admit viewers' reported rates. | A limit at the relay, which does not see what a cache sends. An equal share for each, which gives nobody a picture. |
| The delay | Held between 700 ms plus a fetch, and 1.4 s. | The jitter buffer's own, which would take the net's late arrivals for peaks, and a good mesh for leave to play too early to fetch. |

The price is delay: 1.15 s where the mesh alone gives 0.7 to 0.9.

## What we got wrong

- **The relay must be the origin's own** (`--relay`). As one more viewer, on a machine short of CPU, it had holes of over 1.5 s just when everyone else did.
  12 browsers then broke promise 3 twice with phones, and twelve times at 160 ms. The runs after that also had 10 browsers, so this is not a clean comparison.
- **The page's twenty modules took six round trips**, before it even dialed. As one file, the first picture fell from 1.52 and 1.48 s to 1.12 and 1.12 (5 browsers a run).
- **nginx keeps `max-age=1` for up to 2 s.** A third of the joiners got a keyframe too old to play at once. The guide's key now has the second in it.
- **A few more bytes between trackers and their clients tipped two simulated stories over**, by a retry and by 75 ms. They are now sent only with a net.
  With no such bytes, `scarce` (100 viewers) and `browsers` (60) gave the figures of 9add3ac to the last digit (simulated, seed 3).

## Measurements

Real Chromiums, on 8-core VMs, on 9add3ac with this work, before browsers kept to one tracker. Three runs a row, every run listed. **Every promise held in all 33**,
and at least 99.7% of the played segments were compared with the archive.

    NET=1 VIEWERS=10 RUN_S=60 [NET_DIES_S=20 | LOSS=0.02 | ROUND_TRIP_MS=160 | PHONES=0.3] tests/product/run build bench/browsers.mjs

Such a machine carries ten browsers, and mostly said that it was short of CPU even so. For more, **all clocks and rates were slowed** four times (40 browsers) or three (24).
That flatters the time that a page spends computing, and TCP's own timers. The picture is a median over the fifth that shows one: 3, 6 or 10 joins a run.

| | First picture, ms | Behind: median, ms | Behind: the worst viewer's median | Net, % of played bytes |
| --- | --- | --- | --- | --- |
| 10 | 1,479, **1,578**, 1,113 | 1,289, 1,159, 1,166 | 1,401, 1,301, 1,272 | 3.3, 2.3, 2.8 |
| 7, all showing, joining 1.7 s apart, 40 s | 1,160, 1,335, 1,247 | 1,180, 1,125, 1,177 | 1,267, 1,199, 1,295 | 2.0, 1.5, 2.3 |
| 10, relay and nginx killed | 1,138, 1,120, 1,127 | 1,172, 1,165, 1,142 | 1,229, 1,401, 1,253 | 1.9, 2.1, 2.1 |
| 10, 2% loss | 1,297, 1,239, 1,624 | 1,276, 1,210, 1,207 | 1,384, 1,390, 1,403 | 3.5, 2.9, 2.8 |
| 10, 160 ms | 2,210, 2,513, 2,837 | 1,346, 1,365, 1,368 | 1,403, 1,404, 1,405 | 11, 9.5, 13 |
| 10, three phones | 1,205, 1,266, 1,175 | 1,137, 1,220, 1,184 | 1,188, 1,369, 1,288 | 2.0, 3.2, 2.6 |
| 40, slowed | 1,125, 1,337, 1,124 | 1,148, 1,158, 1,140 | 1,315, 1,305, 1,402 | 1.3, 1.2, 1.3 |
| 40, slowed, killed | 1,141, 1,211, 1,112 | 1,140, 1,145, 1,131 | 1,485, 1,658, 1,815 | 0.6, 0.7, 0.7 |
| 24, slowed, 2% loss | 1,559, 1,216, 1,248 | 1,202, 1,198, 1,192 | 1,402, 1,345, 1,404 | 2.3, 1.8, 2.1 |
| 24, slowed, 160 ms | 1,899, 1,949, 2,493 | 1,341, 1,382, 1,403 | 1,408, 1,403, **1,858** | 11, 16, 24 |
| 24, slowed, six phones | 1,101, 1,130, 1,466 | 1,146, 1,133, 1,401 | 1,403, 1,329, 1,403 | 1.8, 1.5, 15 |

- The relay also gives the mesh 8 Mbit/s. With that, its host sent 6.6% of all bytes among 40, and 22% among 10.
- The 1,858 is one joiner whose backlog came late, in a run that had 25% steal. It fell 4 s behind, and a viewer catches up by only 8%. The 15% had 46% steal.
- With nine phones among ten (one earlier run), the net carried 56%, every promise held, and all played 1.41 s behind or less.
- Behind nginx, eight browsers on the net took 8.3 to 8.5 streams, and the relay sent 1.0 to 1.4 (`safety_net_test.mjs`). With the cache off it sent 8.4.

**What limits the start** is eleven round trips: four for the page and its script, and seven to the tracker. One second would take the net's own clock.

## A second reader

- One address could fill any cap. A held request that gave way kept its socket, beyond the 512, and any made-up number was held. A misspelled name
  (`%31234`) left a refusal in nginx under the true one, and a POST went past the cache. All were mended after the runs above.
- The changed tests only gain fields and a layer, and are as strict. The worst viewer's median first counted a joiner's backlog, and was changed after it read
  too high. That stands: the backlog is played late by design, the overall median has always left it out, and the promises' check still counts it.
