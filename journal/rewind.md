# Rewind: self-signed slices, cut from the archive on request

## The problem

A fan could not go back, a pause lost the place, and after End the page said only "Thanks for watching". The archive has every segment, but no
signatures, and it holds the whole input, not the rungs. The aim was any moment of a three-hour event within 1 s at an RTT of 80 ms, with every
byte verified, through any CDN, and at no cost to live viewers.

## What is signed

These were compared on paper. Only the last was built.

| Option | Requests for a seek | What the origin must keep | After a takeover |
| --- | --- | --- | --- |
| A hash chain over the switch points | The whole index first: 5,400 entries of 190 bytes, or 1 MB, with four rungs | The chain | The standby hashes the whole event, or the chain is replicated |
| An index in pages, under a signed root | 3 in a row | The pages | The same, and both must agree on each seam |
| Signing each segment again, as the HTTP stream has it | 1 | Nothing | Nothing to do. But nothing ties a segment to its event, or shows that one was left out |
| **A slice that is named by its time and carries its own signed index** | **1** | **Nothing** | **Nothing to do** |

The signature covers the name, so a true slice fails under another time, rung or event. The index has a hash for each segment, not one for the slice.
That costs 49 bytes a segment, or 0.5% at 2.5 Mbit/s, and lets the first picture show when the keyframe has come. In slow start a slice of 650 kB takes six round trips, and its keyframe three or four.

Slices are cut at the archive's keyframe flags, not at switch points. A switch point is a judgment of `LadderSplitter`, which depends on what it has
read before, so two neighboring slices could disagree, and lose or repeat video. The flag is stored.

The export's edit list was not reused. It reads the whole event and compares pictures, which a seek cannot wait for. The past follows each run's joint
instead. At an exact takeover that gives the same bytes. At any other it cuts by birth, and it has no kept input.

## The page

A second player (hls.js, or Media Source with a seekable buffer) would have needed its own verification, languages and captions. `Playback`
instead hands segments to the live players at the pace of their births. The first page grew by 0.3 kB compressed, and `rewind.js` has 7 kB.

## Seeks

`bench/rewind.mjs`: 720p at 2.5 Mbit/s in a real Chromium, with 80 ms to the edge and 80 more from there to the origin. The machine's load average was 58 to 87.
Times are from the click to the picture, in ms: median / worst.

| Step | Event | From the archive | From the edge's cache |
| --- | --- | --- | --- |
| The edge waits for the whole slice; Media Source | 3 h, 20 seeks | 1,447 / 1,782 | 822 / 1,071 |
| The edge passes it on as it arrives | 0.5 h, 10 seeks | 1,215 | 771 |
| And a head start of 300 ms; WebCodecs, as an HTTPS page has | 0.5 h, 10 seeks | 743 / 1,129 | 482 / 988 |

The second run mistook some pictures of the looped clip, so only its medians mean anything. The third changed two things, and their gains were not measured apart.
All three had the fault with held requests that is described below.

Two tries at three hours then stopped. In one, the benchmark took the clip's loop for 21 ms too long. In the other, a click on the timeline gave no `input` event:
**Chromium ignores a click on a slider's thumb**, which covers minutes of such an event. The thumb now lets a mouse's click through, and the benchmark's second click aims at it.

Three hours, with 20 seeks a run, on a quiet machine at 0f580e9c: median / 90% / worst.

| Run | From the archive | From the edge's cache |
| --- | --- | --- |
| 1 | 587 / 980 / 1,173 | 573 / 874 / 912 |
| 2 | 867 / 1,073 / 1,110 | 674 / 843 / 879 |
| 3 | 776 / 1,003 / 1,092 | 656 / 930 / 934 |

**Every seek to a slice that the edge holds meets the aim. Of those that go on to the origin, 80 ms further, about one in ten takes up to 1.2 s.**

## Crowds

| Run | Result |
| --- | --- |
| `bench/rewind.mjs` at the first step: 333 rewind at an edge shaped to 100 Mbit/s, beside 10 native viewers and 10 HTTP streams | The edge sent 67 Mbit/s, and the crowd got only 119 slices in 30 s. Every viewer played all on time, and no stream lacked a segment. The median time to decode rose from 262 to 333 ms, and the worst from 618 to 1,529 |
| `bench/rewind_crowd.mjs`: 333 rewind beside 667 real live clients, at 600 kbit/s, all on eight busy cores | The crowd got 6,327 slices, and playing takes 4,995. No live client stalled or played a wrong byte. There were 2 skips, and the 99th percentile of age was 3,470 ms |
| The same with `CROWD=0`, on a calmer machine | No skip, and 2,710 ms |

Each is one run. On a quiet machine, three more runs with the 333 rewinders had no skip, stall or wrong byte among the 667, and a 99th percentile of 1,980 ms at most. So the two skips were most likely the busy machine's. The rewinders are scripts that ask as a page does.

## Wrong guesses

- **An edge should verify a slice before it passes any of it on.** That put a whole slow start before the fan's own, and cost 0.6 s. The page verifies
  anyway. The edge now withholds only the last byte, so that no CDN can keep a forged file.
- **The player's buffer says where a pause was.** That figure is smoothed, and a pause just after a return to live skipped 24 pictures. The place is
  now the difference between the newest and the shown timestamp. In 20 pauses, the first picture afterwards was between 3 before and 6 after the paused one.
- **The edges are known at the end.** They stopped reporting, the list became empty, and the whole replay went to the origin.
- **A draining edge should refuse the past.** It also drains at the event's end, which took the replay away. Both showed only with a real browser at a real edge.
- **Held requests are handled again every 10 ms.** `Response::recheck` was set, but nothing read it. Each live segment also wakes held requests, so every test
  passed. An independent check found each uncached slice taking 2.01 s, and 0.03 to 0.12 s after the fix.
- **The trackers keep a seat to one holder.** They do so only between servers. One ticket served any number of fans at one server, until `Access` kept its own holders.
- **A drag keeps the buttons awake.** Only a mouse did. Under a finger the timeline faded after 3 s.
- Beast reads 512 bytes at a time into a buffer that has no capacity. That was found by reading, and its cost was not measured.

## Not built

- Edges could fetch each slice as it is completed, and so make every seek a hit. That would double what the origin sends to each edge, also if nobody rewinds.
- Fans who are at the same moment could share slices. Few are, except just after a goal.
