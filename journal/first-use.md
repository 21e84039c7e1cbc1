# Running an event from the manual alone

**Problem.** The guides had been written beside the code, and never followed by a reader who did not know it. A model that had seen only the README and `docs/`
ran an event at 11a6cebe, in six network namespaces on a busy machine: one server, then a standby with etcd, two edges, two transcoded rungs and rewind.
FFmpeg stood in for OBS, and a headless Chromium watched through a drain, a `kill -9` of the primary, a switchover and the End.

One server worked at the first try, and so did the edges. Both servers exported the same 2,227 frames. The trouble was in between.

| What tripped the reader | Outcome |
| --- | --- |
| The guide promised commands for etcd, and gave only four tuning flags. | It has a whole `/etc/default/etcd` now. |
| One guide put the key into the data folder. The next passed `--key event.key`, so both servers refused to start. | One guide, with one place for the key. |
| Only the list of open bugs said to copy `event.key.used` to the standby. | It is a step now. |
| The example used `https://` for an etcd that nothing had given a certificate. The error was "stream truncated". | The example uses `http://` behind a firewall, and the table of alerts names that message. |
| Nothing said how OBS reaches two servers. | OBS sends to a local FFmpeg, which copies to both. |
| The link still loads the page from one server, which a single clause mentioned. | The guide says so, and has a Caddyfile for a pair. |
| The guide puts an edge on port 443, which the packaged unit could not bind (found by reading). | The unit has that capability. It passed `systemd-analyze verify`, but has not run under systemd. |
| Home did not rewind. | It needs the focus in the player. The guide says so. |
| The transcoded rungs came and went on three shared cores, and their export failed. | The guide warns of both. |
| "over: One disk", and "another version is exported in place of these". | Both messages are reworded. |
| The table of alerts had Prometheus's names, but none of the badges that an organizer sees. | One table has both. |
| **Bug:** `export --site` succeeded, but one chunk of each transcoded rung could not be decoded (55 broken frames in 360p). | The rung had resumed in mid-GOP. Another rung stands in for it now (68e59a6a). |
| **Bug:** with 36 viewers behind one address, the rungs counted 16, and *Against a CDN* said 87%. On 36 addresses it said 33%. | Only eight viewers of an address enter the census. The counts are now scaled to the audience (48a859dc). |

**The second run** followed the rewritten guides, at 470349ee: the etcd settings as printed, FFmpeg as the copier, the page on Caddy, and HTTPS edges on port 443.
Rewind, a failover, a page opened while the first server was dead, and a switchover all worked.
Both exports had 1,799 of the 1,800 frames. The last frame was in neither server's input, so the copier probably lost it as its sender closed.
Five more runs that also recorded the copier's output lost nothing, so that is not proved. Nor did 60 runs of the copier alone, into a file, at a load of 130 on 32 cores.

**The third run** followed the guides at 7a86c480, with a script in five network namespaces and no browser: one server, an edge, a pool, a revocation, an in-house edge, the report,
etcd's logins, a switchover and a `kill -9`, and a site's HLS as an input and carried. Every command worked as printed, and both servers of the pair exported all 1,200 frames. Two things were wrong:

- No guide said to name the edges in the link, though the choice of the nearest edge and every simulated figure assume it. It is a step now.
- After a carried event, the log offered a command that exports the gray carrier as an MP4, without a word.

## How the manual is cut

| Option | For | Against |
| --- | --- | --- |
| Seven pages of about 45 kB | Shortest | It drops limits and formats that still hold, and about 60 comments and 4 tests name today's files. |
| Guides in `docs/`, mechanisms in `docs/spec/` (chosen) | An organizer reads three pages in a row, and meets only thresholds that can be acted on. | The total hardly shrinks. |

Figures of older code left the manual. Those that no entry had are in [scale](scale.md) and [the curve of spares](spares-curve.md).

## Native viewers at edges

The guide to sizing needed the servers' share for native viewers at edges, which nobody had measured. This is `finals.toml` with 2,000 viewers and two edges,
simulated with seed 9401 at 11a6cebe. Every promise held in both runs.

| `edges.upload_kbps_per_viewer` | Servers' share | Decode p50 / p99 | Bad minutes |
| --- | --- | --- | --- |
| 20 | 0.77% | 319 / 472 ms | 0% |
| 100 | 2.96% | 286 / 458 ms | 8.8%, all stalls |

The guide uses the first. The larger edges did worse, and the cause was not traced. No viewer lost more than 0.5 s there, and one seed cannot tell chance from cause.
