# One way to fetch a packet, and one to take a seat

**Problem.** At b8c97ae one random event in ten broke promise 3, and no traced failure was forced by the viewer's line. The viewer dropped
segments that it held, or waited for ones that it never ordered. Such faults hid between `Repairs`, `Backlog` and their special cases, each with
its own orders, timers and idea of who was alive. All figures are simulated, on 8-core VMs, and paired by seed with `tools/scoreboard`.

## The steps

| Step | Commit | Broken runs of fresh sweep seeds |
| --- | --- | --- |
| Before | b8c97ae | 80 of 800 |
| A gap is a hole like any other; adverts reach as far as the store | c499c25 | 15 of 800; 11 of 600 others |
| One `Fetcher`; neighbors' state has owners; `Policy` | cf5fcc3, a196c75 | 38 of 1,800 |
| [Pausing](narrow-downlinks.md), [playout](playout.md), [the cold start](cold-start.md), seats | e8e152c | 15 of 1,600 |
| The last tries | | [below](#what-still-breaks) |

The restructuring mended nothing by itself. It made the later mends small: pausing is one function, because a paused lane's packets are wants like any other.

**One table of wants.** A want is a segment, its deficit, and what is counted on to fill it. One order serves for repair, backlog and rescue, and differs
only in its *slack*: the time left. With 400 viewers the finals went from 341 to 332 ms. A joiner's backlog became slower: `decode_all_p99_ms` rose by a tenth in homes.

**Head-of-line wants.** A window that serves the oldest first still let one stubborn segment hold a picture for seconds, since every neighbor that had it was busy.
The four wants that the picture waits for now pass the window, and a busy supplier makes room. On 90 hard events, runs that lost over 2.5 s fell from 84 to 59,
and broken runs from 16 to 13. Offering rescues only from an uplink that is under 80% booked gave that back (58 to 73 of 144).

**Seats.** They were taken in several places, and two leaked. Now only `take_seat` gives one, and sending a coded packet without one is a failed check.
The simulator counts neighbors by datagram size, as an observer would. That found a third leak: at 500 kbit/s, a datagram with three leads looks like a coded packet.
Notes now fill a datagram to 249 bytes at most. A neighbor that goes on sending after its seat has lapsed still counts, and nothing can prevent that.

## The lottery

Hard seeds 250 and 516 failed one shuffle in four. When a few roots fail, their receivers all call the origin. The origin subtracted that control traffic from its
uplink, found room for one root a lane instead of two, and **evicted half its roots**, whose receivers then called too. A burst of control traffic now crowds places,
and takes none away. In 3487, viewers that could reach only the origin were outbid there by viewers that had a choice. They now say that they are *isolated*.

## Joiners

- **Behind one address**, the ninth viewer of a small audience could reach nobody: idle links to its housemates held the site's share at every host. One of those now makes way.
  The story broke on 5 seeds of 12, and now on none.
- **In a shortage**, a weak joiner was shed before its first picture (7 seeds of 16). Once it has waited it now bids as an ordinary viewer (none of 15). That is a trade:
  `scarce.toml` with 400 viewers went from 81% whole and 0.9% patchy to 77 and 4.1%. Bidding as a captive cost more (5.8% patchy), and sparing those who had been shed before changed nothing.
- **It now tries harder after 2 s, not 3.** With 60 viewers at 500 kbit/s, `start_p99_ms` is over the story's 4 s on 16 seeds of 64, where it was on 28. We looked because the story's own seed had tipped over.
- Pausing lanes before the first picture, and not fetching an old backlog into a full downlink, did nothing on events that had not been used to choose them.

## Wrong guesses

- **A packet time of zero meant "no upload"**, and the wire rounded anything above 90 Mbit/s to zero. So nobody ordered a repair from a real origin or relay. No simulated story showed it.
  Two tests with real processes did, now and then, and so did the audit.
- **We judged two rules on the sweep alone, which has no shortage and no common delay.** Rescues, and room that ignores control traffic, each helped there. Together they
  took the overload story at 1,800 ms from 66% whole to 17%: a shortage was shared again. One story's limit caught it. Now a viewer that plays in step asks for no rescue,
  since its picture waits for nothing, and control traffic that lasts 10 s does take places away.
- The new table gave a backlog the event's deadline, so a joiner in step would not fetch a keyframe older than 1.8 s. Its start went from 1.2 to 1.8 s.
- Damping neighbors that flap, pressing for a joiner's keyframe, and ignoring echoes from full downlinks did nothing. A bonus at the origin for *every* captive
  took `corners.toml`'s median from 205 to 277 ms. Commit e8e152c has a switch for most of these, and 470b60e removes them.
- **The core did not shrink.** `demand/` is as long as it was, and `src/mesh` grew from 9,246 lines to about 10,300, with the browsers' rates, playout and the surplus.

## Second readers

One found the rewritten pusher, audit, poll, line and sizes tests as strict as before; the test of a stuck segment went with its mechanism. Nine of ten deliberate breaks
were caught, and the tenth now has a test. It also found that an order with a distant end took no room, and that neighbors' ids came round after 65,536 links.

The other found no test of the receiver removed, and restored the hiccup that ends a cut, the only one of seven deliberate breaks to go unnoticed. It accepted that the playback test
no longer demands a held picture, and found five bugs, among them the backlog's deadline. The last mends to the mesh, from the packet time on, had no second reader but the audit.

## What still breaks

Own delays, `tools/scoreboard --play sweep:2000 --seed N`. Every try:

| Code | First seed | Broken runs | Over 20 neighbors |
| --- | --- | --- | --- |
| Before the second readers' mends | 22000001 | 5 of 800 | 1 |
| With them, and the packet time still wrong | 23000001 | 28 of 2,000 | 1 |
| fbc7c85 | 24000001 | 23 of 2,000 | 0 |
| 1524b8f, stopped early | 25000001 | 19 of 1,949 | 0 |
| 7a470ba | 26000001 | 21 of 2,000 | 1 |
| 17f62d8 | 27000001 | 18 of 2,000 | 1 |

Of the 23 at fbc7c85, 15 have a class of viewers whose downlinks begin at 1.4 times the stream, and 7 more at 2.4 times; 7 are joiners that did not start in 15 s. The causes that we traced:

- A narrow downlink after a long hiccup, or while it fetches a backlog. A buffer of 50 ms makes it worse.
- A cold start with keyframes 8.3 s apart, where missing two is a violation.
- **A segment that hardly anyone holds**, because its roots died or the origin has just restarted. Its few holders refuse hundreds of orders, and nobody favors it. That is seed 516 now.
- A second fault soon after the first.

The saved events, 20 shuffles each, at 7a470ba: with own delays 4 of 180 runs in `hard` break (516 and 586 twice each), and 3 of 160 in `hard/open` (4324).
At 1,800 ms, 11 of 180 and 46 of 160; 2618 on every shuffle, and 4324 on 16. So the lottery is rarer for 250 and 516, and not over.

One run in some thousands still shows 21 neighbors, and the cause was not found. These stories hold on their own seed and fail on others (of 16): the overload that is shed (2), a crowd at
500 kbit/s (4), the longest delay costing no retry (6), a relay of the advised size (4), and five more on one or two. `TwoHomes.PlayOnWhenAnAddress...` failed once in about 110 runs with real processes:
the viewer whose address had not changed played nothing more. We could not make it happen again.
