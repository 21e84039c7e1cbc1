# Placement, and what was slow instead

**Problem.** After [the surplus](surplus.md), the finals' `decode_p99_ms` was about 330 and we blamed placement. All figures are simulated, with 1,000 viewers (homes: 600).

## Hop by hop

The age at which a lane's last packet of a segment arrives, in ms: medians of a finals without faults, seed 11, at 9add3ac.

| Hops from the origin | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| A calm frame, near region | 34 | 75 | 112 | 135 | 162 |
| A keyframe, near region | 138 | 183 | 225 | 243 | 269 |
| A keyframe, far region | | 226 | 262 | 285 | 302 |

- **A keyframe costs 104 ms, all of it in the origin's queue**, which then drains by only 5 ms a frame. Relays add nothing, but only because they are equally
  slow: 11 receivers on 6.5 Mbit/s take 109 ms, and the mean uplink needs 87 whatever it does.
- **A hop costs 25 to 40 ms**, 27 of them propagation for an average pair. The ocean costs 45 once: we had guessed that lanes cross it again, but a far viewer is no later than that.
- **Depth is nearly the least possible.** 82% of orders are within four hops. Taking a third off the rest did not move the latest lane of a viewer, since the spread at four hops is as wide as a hop.
- So a quiet second's p99 is a far viewer's keyframe. The rest of the tail is the event's first 12 s, and the moments after a root fails.

## How designs were compared

One run differs from the next by 5 to 7 ms, and most changes are smaller. So each design got a switch, and each run set all switches at random: seven rounds, of 80 to 192 runs.
A regression gives each effect to about ±1 ms on the finals and ±2 on homes. The switches are in 7525918 (`src/base/trials.h`).

| Kept | Finals | Homes | Why |
| --- | --- | --- | --- |
| A repair goes ahead of live packets 100 ms before it is due, not 250 | −3 to −6 | −6 | Viewers play at 500 ms, so nearly every repair did, and held up all below its supplier |
| With headroom, a booked-up neighbor that uploads over two streams counts as 100 ms further for repairs | −5 to −7 | −4 | Our reading: it is busy with the very keyframe that made the frame late |
| Headroom takes the origin's places one by one (16, not 18 or 12) | −1 to −4 | −14 | The origin's queue is the burst |
| No standbys until relays compete for a root's places | −1 to −4 | −8 | Up to 18 of the strongest stood idle while a small crowd arrived |
| The origin serves its roots round by round | 0 | −7 | A root that begins a keyframe late finishes it late |
| Spares run on from each keyframe, for 12 frames instead of 9 | −2 | | The first frames without one were the slowest of all |

| Lost | Switch | Finals |
| --- | --- | --- |
| **Trackers place:** they introduce the strongest of four near hosts | `kBest` | +1 |
| **Strong relays on top:** they bid by their access delay; the far region bids 30% more; roots change hands for 20% more, not 45 | `kAccess`, `kFar`, `kOout` | +6; +3; +4 |
| Relays climb sooner, search more, and ask the highest neighbor | `kHomem`, `kStrong`, `kClimb`, `kDeep`, `kAsktop` | each within ±2 |
| **Home follows opportunity:** a viewer relays the lane in which it can get highest | `kHome`, `kOpp` | 0 |
| **A snowball:** neighbors bring a keyframe's tail beside the lanes | `kSnow` | +8, and 4 points of overhead |
| The origin deals a keyframe 3 to 8 packets short, and neighbors under other roots bring the rest | `kShort` | +25 to +40 in quiet seconds (three single runs, no faults) |
| **Spares instead of standbys** | `--without standbys` | −5, but `flash.toml` +60, and its clean share falls from 92 to 72% |
| Only late viewers order spares, and those who relay to them | `kLean` | +2, for 0.2 points less overhead |
| Hosts that feed relays serve no repairs | `kTopn` | 0 |
| Two spares for a keyframe; hedging from the first second; less urgent room | `kKeysp`, `kEarlyh`, `kHubook` | 0; −2; −1 |

Dealing short was the design that only mixing allows: each root gets other mixes, so the mesh has a whole keyframe after 40 ms. The frames behind it did gain 12 ms. But idle
uplinks are weak and a round trip away, and the keyframe itself lost 30. A central planner was not built, since no rule that moved relays to better places gained anything.

The rule for hubs was first tried without headroom too. That cost the sweep 0.35 ± 0.14 points of retries. Its figures above are from that form.

## Why `flash.toml` had become slower

Not for the surplus: on seven seeds it had 434 ms at b8c97ae and 458 at 9add3ac, 481 without headroom, 469 without spares and 459 without early repair. With the first row above alone it has 425.
Since [one way to fetch](one-way.md), any repair that was due within 250 ms went ahead of live packets, and a crowd that loses its roots orders many.
Over 145 runs, 250, 175 and 100 ms gave 443, 420 and 399.

## Together

`tools/scoreboard` on fresh paired seeds, before (with lean orders already) → after (d6a3eef):

| | Seeds | `decode_p99_ms` (worst) | p50 | Play p50 / p99 | Clean share | Overhead | Broken runs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| finals | 12 | 328 (337) → **315** (333) | 215 → 202 | 491 / 733 → 490 / 767 | 99.3 → 96.5% | 16.4 → 17.5% | 0 → 0 |
| homes, 1,000 viewers | 6 | 831 (1,009) → **771** (894) | 282 → 261 | 1,084 / 1,919 → 1,043 / 1,905 | 78 → 82% | 18.3 → 17.7% | 0 → 1 |
| flash | 12 | 460 → **394** | 221 → 210 | 617 / 907 → 615 / 967 | 91 → 87% | 16.6 → 17.5% | 0 → 0 |
| uneven | 6 | 454 → 445 | 205 → 202 | 644 / 961 → 690 / 984 | 97.0 → 97.7% | 13.3 → 13.1% | 0 → 0 |
| sweep | 1,000 | 493 → 487 | 176 → 174 | 750 / 1,349 → 743 / 1,344 | 74.1 → 74.6% | 24.9 → 24.9% | 12 → 13 |

`scarce` was 76.5 → 77.2% whole, and `overload` at 1,800 ms 51.6 → 52.8%. No real processes were run.

**It has a price: more glitches when a root fails.** Two of the twelve finals had clean shares of 75 and 89%, against one of 95% before. Over the rounds above, runs under 97% rose from about
one in twenty to one in seven. Two rules share that: a lane with two roots loses half its audience at once (flash: −1.9 ± 0.9 points of clean share), and repairs press later.

Since frames come sooner, viewers also chose shorter delays. On 20 other seeds, a margin of 70 ms in the jitter buffer, not 30, took the clean share from 98.1 to 99.8% and `play_p50_ms` from 489 to 530.
We chose 50. A second reader read this branch, and found the two changed tests as strict as before.

**The bottleneck now** is upload. A far viewer's keyframe is 100 ms of queue and 180 of path, and to shorten the queue all hosts must book less, which lengthens the path. 250 ms needs smaller keyframes.
