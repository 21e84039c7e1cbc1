# Counting viewers by their own reports

## The problem

With 50 of 70 clients behind an office line that was somewhat too narrow, all 50 stalled, and the status showed 20 to 22 viewers, 99.7% on time and a green badge. The audience was put together from estimates:

| Source | Estimate | How it failed |
| --- | --- | --- |
| A tracker's members | Their heartbeats | A page with a full line leaves the mesh, so exactly those who suffer left the count. |
| HTTP streams | Counted after 12 s, and as playing | A struggling page reconnects every 10 s. |
| `tracked=1` on a stream | The page's guess whether a tracker counts it | Four waiting fans showed as 5 to 7. |
| HLS | One player an address, at the lowest rung's rate | 30 players counted as one, so a full edge kept room for 17. The origin did not count them at all. |
| Rungs | A sample of 8 an address, scaled, less the relays | A relay with `--rung` was a viewer. |

Every one of them asked a server what a viewer gets. Only the viewer knows.

## Options

None of the losers was built. They lost on reading.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which way does a page report? | HTTPS, to the server that last fed it. | By the mesh while it is in one, and by HTTPS otherwise: each change would count it twice or not at all, and the trouble is at those changes. |
| Who counts a page in the mesh? | The web server alone. The page tells its tracker so, and takes that back if no web server answers. | The larger of the two counts: needs no flag, but a stale member at a dead shard inflates it. |
| What is sent? | The rise since the last answer, with a serial. | Totals since the start: a new server cannot know what the dead one had counted, and that is the stall of most interest. |
| How is a large audience sampled? | The period grows to 250 reports a second at each server. Totals stay whole, and only lag. | A random subset that reports often: the count would be an estimate, and a small region's trouble noise. |
| How do sums reach the origin? | Running totals, signed, once a second, in a datagram of their own. | In the EdgeReport: it has no room, and goes four times as often. |
| How does a report survive a failover? | Each server keeps its own. Edges send to every tracker anyway, and an origin's tracker sends its web server's sums to its siblings. | Copying a file with the archive: more code in the failover, and a merge after a split. |

The first choice was incomplete. A page that the origin had started, and that then joined an edge's mesh, went on reporting to the origin, and `product.edge_browser` found the edge without viewers. The origin now answers with that edge's URL.
And in an encoder's break, pages try one server after another. Their reports followed, so five fans showed as 4 to 6 again. A page without a picture now keeps its server.

Native viewers put the same counts into their heartbeat (26 bytes), and one class, `Tally`, bounds and sums both kinds.

## The office and the liar look alike

Fifty desks behind one address that stall, and one stranger who makes up fifty names, send the same bytes. One vote for each address, as the trackers had, hides a venue of 500 among 200 homes (0.3% of the votes).
Counting heads lets a stranger turn any small event red. So the figures count heads; red needs the votes; amber needs the votes, or heads under 80%; and one viewer among others turns nothing.
A stranger can thus still make an event of under 4,000 viewers for each server amber, with a message that says that the viewers share few addresses. Tickets end that.

## An encoder's break

It is a stall in the totals, since fans had no picture. But with it in the share of recent seconds, 10 s of break would leave the badge off green for about half a minute afterwards (calculated), and advise a lower bitrate.
The server knows when it had video itself, and leaves those seconds out of the recent share. By the same knowledge it drops the start time of a fan who came before the show.

## Measured

All on three cores of a machine at load 35 to 170, one run each.

| Case | Before | Now |
| --- | --- | --- |
| 50 of 70 clients behind 14 Mbit/s | 20 to 22 viewers, 99.7% on time, green | 69 to 72 viewers, 72 to 75% on time, *Viewers wait* |
| 30 HLS players and 10 clients fill an edge's 10 Mbit/s | Room for 17; servers send 309% of a CDN | 40 viewers, no room, *Edges are full*; 72 to 85% |

`bench/figures_bench`, with 45 edges and a full report: 54 ms of CPU for five seconds, which is 1.1% of a core, and 3.1% while the report's page is open.
`SCALE=0.02 bench/million` counted the million through a handover and a takeover, in the status and in the report. The standby, which does the same sums, took 0.12 to 0.14 cores in all.

### Against the clients' own records

`bench/report_accuracy.mjs` has a narrow line, blocked UDP, an encoder's break and an edge's death. 200 clients need about seven cores, so on three they were starved, and so was the script that times them.
The table has how far the report was from their logs. **The aim of 5% in every figure was not met in any run**, and no run was on a quiet machine.

| Run | Most viewers | Starts | Start time | Played | Stalled | Minutes | Bad minutes | Bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 200, 25 frames a second | +2% | 0 | +11% | −16% | +23% | +35% | +40% | 0 |
| 60, and a viewer that moves goes on with its minute | 0 | 0 | +4% | +6% | −18% | 0 | −40% | 0 |
| 200, 8 frames a second | +3% | 0 | +12% | −48% | +118% | −1% | +32% | 0 |
| The same, and bursts stall once | +2% | 0 | +10% | −1% | +9% | 0 | +7% | 0 |
| The same again, and the script counts skips | +2% | −11% | −82% | +13% | −30% | +5% | +9% | 0 |
| 60, not starved, with slow starts counted | +5% | 0 | +1% | +1% | 0 | 0 | +20% | 0 |

The script took a gap of 500 ms for a stall in the first run, 290 ms in the second, and 1.1 s after that. In the second, every client had a stall in its second minute by the script, which probably timed its own hiccups.
In the last it gave a stall only to the minute in which it began, and lacked 12 bad minutes, as many as there were clients on the narrow line. It now gives it to both, and was not run again.
The runs found three faults:

- Each change of server began a new minute, and those who stall change most.
- A starved client plays in bursts, and each gap between two counted as a stall. The bitrate gave it away: 542 kbit/s of a stream of 280. `PlayMeter` now keeps what came early in hand, as a player does.
- In the fifth run 22 starts were missing, and by the logs some clients had waited very long. A start was dropped whenever a break fell into it, which hides the slowest. It now counts as far as the server saw it wait beside video. That was mended after the run, with a unit test. The run's other differences are not traced.

A real page was also counted twice for a moment, in about one run of `product.page_figures` in fifteen. The likely cause: its viewer said only from its first tick on that it reports elsewhere. It now says so from its first request.

The three Chromiums played 3 to 4% less by the report than by their frames, and started 0.4 to 0.6 s later. The likely cause is that the page waits for a picture that moves, and the script took the first still.

## Counted twice, and not at all

An outside check found a peak of 2 for one page, a site of 7 for 4, and an event with stalls but no minute. Each had a cause of its own, and each fix has a test that fails without it.

| Symptom | First guess | Cause | Fix |
| --- | --- | --- | --- |
| 2 for one page | Its viewer and its report both count | The audience is a sum of counts that servers take up to a second apart, and a dead edge's last one stands for 2 s. A maximum keeps every such overlap | A peak must last for four counts |
| 7 for 4 | | A viewer left a shard without a word, and stayed a member for three heartbeats: 6 s, or 18 s for a browser | It says goodbye once another tracker has admitted it |
| Stalls and no minute | The report at the End is lost | That report arrives. The page stayed for the next event, and its `before_ms` made the server go on with a minute that the last event had counted | `before_ms` begins anew at each End |

By reading, two more: a page gave its goodbye up after 5 s, which a full line often needs, and a native viewer's seconds since its last heartbeat were never booked.

| Not chosen | Why |
| --- | --- |
| A peak that lasts 20 s, and no goodbye | It hides the stale members from one figure, and leaves them in `viewer_s`, the saved bytes and the live count. |
| A shard stops counting those whom it has sent on | A guest who cannot reach the in-house edge would drop out of the count. It also misses the moves that a viewer makes by itself, as in an encoder's break. |
| A goodbye as soon as the viewer turns away | The link's tracker may send it back, and a full shard would then have given its place away. |
| A page says that another server may still count it | Exact, but those who suffer move all the time, and would be missing from the peak. |

With those, `CLIENTS=40 PAGES=1 FPS=10` on three cores (one run) had played and stalled time, minutes, bad minutes and bytes within 0.5%. The peak was 42 for 41, probably by a slow goodbye on the narrow line.
The clients' starts were 26 ms above the script's 294, and the page's 0.5 s above its first still. The page lacked 5 of 96 s.

### On a quiet machine

`bench/report_accuracy.mjs` with 200 clients and three Chromiums passed three times of three, on 32 quiet cores and 34545ce3.

| Figure | Clients | The three pages alone |
| --- | --- | --- |
| Most viewers | 201 or 202 for 200 | Exact |
| Starts | Exact | Exact |
| Start time | 182 ms for 180 | 0.4 s more than 264 to 444 ms |
| Played | −0.1% | −3 to −5% |
| Stalled | +0.4 to +1.0% | 28 s for 25 or 26 |
| Minutes, bad minutes | Within 0.8% and 1.3% | Exact |
| Bytes | 0.0% | |

All together were within 1.2%, but for the start time, which the pages put 4.2 to 4.6% above.

The pages' missing seconds were first blamed on the killed edge, and before that on their start. A log of one page's reports showed that just its goodbye was missing, and that had been booked under *computer*.
The script makes its pages pose as televisions, and Chromium drops that as a page unloads. A page now keeps the device of its first report. The benchmark was not run again.

The 0.4 s are, by reading, the script's: it takes the first frame that the video element gets, and the page keeps its curtain down until the picture moves.

**Next.** Have the script time the curtain. The live count still has a page twice while its goodbye waits on a full line.
