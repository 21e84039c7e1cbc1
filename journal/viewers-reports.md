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
