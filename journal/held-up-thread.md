# Audio while the page's thread is held up

**Problem.** On a busy machine, 5 of 76 runs of `page_ladder_mesh` and `page_ladder_stream` had a hole in the audio, although the data had come in time.
A site's own scripts hold a real page's thread up in the same way.

Pass or fail told too little, so each run now logged its *audio in hand*: what the loudspeaker still had when the next piece was scheduled.
The least in a passing run was 14 to 75 ms. The player was built to add only 100 ms to the viewer's delay, and three things used up even its cushion for batched audio:

- A viewer slows down by 8% for its first 10 to 25 s. The player could slow down by only 10%, so a spent cushion came back at 2%.
- Audio was scheduled only 200 ms ahead.
- Audio that was 40 ms early waited, which is a hole.

## Options

| Option | Outcome |
| --- | --- |
| Hand segments to the player early, with the time at which they are due | Not built. It costs no delay, but in the mesh the viewer holds the segments, and would have to decide its skips and switches as much earlier |
| Hand over only the audio early | Not built. It needs a second demuxer, and a way to take audio back at a skip |
| Decode in a worker, into an AudioWorklet | Not built. The HTTP stream and the splicer are on the page's thread too, and would have to move |
| Widen the margin after each hole | The player already did. It cannot prevent the first hole |
| **Slack: stay up to 250 ms further behind** | Chosen. It is a third of the delay beyond 250 ms, so a viewer on a LAN keeps its 0.3 s from source to screen. It is built up after the first picture, which is no later |

The cost is delay: 250 ms for a viewer that is over a second behind, and 125 ms through Media Source, whose own buffer covers the rest.
A pause now has to drop the scheduled audio, which would otherwise play on for 0.4 s.

## Figures

Real Chromium, two tests on four cores, on a machine at a load of 100 to 160. Each figure is the least audio in hand in one run, in ms.

| | Mesh and HTTP stream | `page_menus`, which judges from 2 s after the start | The same through Media Source: least buffer |
| --- | --- | --- | --- |
| Before | 14, 18, 46 | 59, 75 | 126 |
| Slack by the viewer's delay, a glide of 15%, 400 ms scheduled, and early audio stretched | 210 to 314 (9 runs) | 87 to 293 (10 pages) | 117 to 213 (5) |
| The delay includes the muxer's batches; Media Source takes half the slack | not changed | 245 to 319 (6) | 162 to 260 (3) |

The four rules of the second row were not measured apart. On virtual time (`player_timing_test.mjs`), five hold-ups of 100 to 200 ms left four or five holes
in each of four stories before, and none after. In Chromium, a busy loop of 100 or 120 ms every three seconds left no hole in 13 runs.

The picture still stands for as long as the thread is held up, and a hold-up of over about 250 ms still leaves a hole.
`page_menus` had one of 149 ms afterwards, in a run without a log on a crowded machine. 16 further runs on two cores each had at least 202 ms in hand.

That run also counted a freeze of 223 ms through Media Source. The checker timed callbacks on the page's thread, but a `<video>` plays on without it.
It now takes off one refresh for each picture that the browser has presented in between. Busy loops of 190 ms gave freezes in 2 of 2 runs before, and in 0 of 2 after. A real pause of 220 ms is still found.

## Two failures that were not the page's

`watch_page` once saw a viewer skip, and we first blamed its scarce upload: three browsers that each believe in 2,000 kbit/s. But 200 simulated runs of that story had no skip.
In the failed run the archive had a birth every 33 ms, while the origin had published nothing for over 1.5 s. Ten builds were writing to the same disk, so a sync had probably stalled.
A `page_ladder_stream` that ran in the same seconds climbed back too late. It had no log, and did not fail again.

In 1 of 16 runs, `watch_page` waited in vain for a call to cross two trackers. The origin had introduced the two browsers first. The story now keeps the second browser from the origin until the call has crossed.

## A keyframe that the HTTP stream lost at a failover

`page_ladder_faults` allows a failover 3 s, and it usually costs 0.5 to 1.5 s. In 2 of 17 runs, the page on the HTTP stream lost exactly one keyframe interval more than the page in the mesh.
Its log showed the new origin's pieces without their keyframe. An edge puts segments in order, but after a jump in the numbers it took whichever it had verified first, and a keyframe is the slowest.
Now anything but a keyframe waits 200 to 600 ms after a jump. The loss came in none of 19 runs. The price is that an exact splice reaches the HTTP stream 200 ms later, which the page's buffer hides.

## Pictures that the HTTP stream lost at a switchover

A planned switchover must cost nothing. At a load of 130, the page on the HTTP stream lost 5, 8 and 32 pictures in 3 of 14 runs of `page_ladder_faults`.
The archives showed that each loss was as long as the way from the switchover to the next keyframe.

A rung's serials are meant to go on at a switchover. A plain client that logged them saw them jump in about half of all switchovers:
the old origin's last note comes over the copy link, the news that it has stepped down overtakes it, and an appointed origin took no more notes.
The edge mistook the jump for a restart. It waited only 200 ms for a late piece, and not at all before a keyframe. After a jump of under 256 it waited 1.5 s for nothing.

- An origin takes notes until it has published.
- The edge counts what is missing in segment numbers too, since a note can still be late.
- `RepeatFilter` takes the very next number for no repeat. It would have dropped a keyframe that followed such a jump. That was found by reading.

Stopping an origin or an edge for 0.1 to 1.1 s lost nothing in 30 switchovers, and neither did 60 that were aimed at a keyframe.
Dropping one origin's large datagrams to the edge for 0.8 s did:

| 20 switchovers, real processes | Serials jumped | A stream lost segments | Oldest piece on arrival |
| --- | --- | --- | --- |
| Before | 11 | 3 | 2.3 s |
| After | 0 | 0 | 1.2 s |

With no jump left, these runs show only the first rule's gain. Each of the three has a test on virtual time that fails without it.
A fourth failure of the 14 is not explained by this: the page in the mesh froze twice within the first second, before it played any of the new origin's video, and lost nothing.
