# Send classes, and repair that a keyframe does not set off

**Problem.** On `homes.toml`, told their true uplinks, 700 viewers ordered 1.2 million packets of repair in 70 s, a ninth of the stream.
We counted the orders by cause. 36% were for lanes that were working, but more than 350 ms behind in a keyframe. Another 24% came
while lanes were called cut off, because a host that sees no *new* segment for 216 ms took the stream for stopped.

All figures are simulated, on 8-core VMs, by the method of [liveness.md](liveness.md). "Short" finals and homes last 70 s and have 500 to
800 viewers, with the match break's churn throughout.

## The burst model (10c2138)

A leaky bucket at the rate of a fully booked uplink says how late each segment may be without any fault (`Burst`). Repair, the test for a
flowing stream, and the usual ages all allow for it. On one seed, orders fell from 1.22 to 0.43 million, redundancy from 5.3 to 3.6%, and the
p99 from 948 to 899 ms. Ages in a burst turned out to be the model's figure plus about 270 ms.

## Repair from rows that nobody has decoded

An order names the lanes that we lack, and how many of their packets we hold. Whatever a neighbor has beyond that is new to us,
so it can push a mix at once. This is the first gain that needs mixing at partial rank.

| Scenario | p99, ms | p99.9, ms | Overhead, points |
| --- | --- | --- | --- |
| short homes | −45 | −646 | +0.7 |
| short finals | within the noise | −25 | 0 |
| seed 1206 (roots and standbys partitioned away) | −105 | within the noise | 0 |
| seed 98 (500 kbit/s) | 0 | 0 | +3.0 |

Pressing a repair 250 ms before it would play, and not only at 650 ms, raised `clean_share` on the short finals by 7 points.

## The order of sending

We expected earliest-deadline-first to win everywhere. It lost.

| Design | Result |
| --- | --- |
| Live packets by their segment's birth | Nothing on finals or homes. Seed 98: p99 +188 ms, and 2.5 times the misses. A late packet is often being repaired already, and makes the others late too. |
| Repair ahead of live packets, at the pace that lanes leave free | Seed 516 failed 6 shuffles of 7, against none with strict priority. |
| A playing viewer's backlog in the repair class | A shared hiccup cost 501 ms at p99, against 436. |
| Replaced packets first on every later hop | Nothing. |
| Far receivers first; the origin's heaviest lane first | p50 +2 and +5 ms. |
| **Strict priority: rescue, live, repair, backlog; live in the order of arrival** | Chosen. |

Replacing losses now has a retry budget for each neighbor (`Allowance`), so reporting everything lost gains a quarter at most.

## What holds the finals at about 340 ms

Of segments slower than 330 ms, two thirds are a keyframe or queue behind one, and half lost a packet somewhere on the way.

| Tried | p99, ms | Cost |
| --- | --- | --- |
| No loss anywhere (a bound, not a design) | −21 ± 13 | |
| Repair 35 ms sooner; after 12 ms of stillness | −2; −3 | 1.8 and 3.2 points of overhead |
| An empty datagram after each burst to a relay, to show a loss sooner | −3 | 0.2 points; not kept |
| A spare packet with every frame, not booked | +82 | 14 points |
| Five lanes; seven lanes | +8; +10 | |
| Booking a tenth less | +7 | |
| Moving or searching twice as often; half the relay's margin | within ±1 | |

So timers are spent. What remains is four hops of about 27 ms, each with a round of 20 ms through a home's uplink, a far region, and
115 ms for a keyframe to pass an uplink that is booked to 78%. Only more upload or smaller keyframes move those.

## Rules that nobody missed

Over eight of the saved seeds, 48 shuffles each, these made no difference or did harm, and are gone: a leaf's patience with a silent
supplier, a hushed viewer's ban on speculative orders, and giving up on undecoded neighbors after 350 ms. One rule came in: a broken
lane prefers a neighbor that was heard from lately (p99.9 −80 ms in seed 250, p99 −115 in 4324).

## What still broke promise 3 in homes

| Found by | Cause | Now |
| --- | --- | --- |
| One seed of 36, with 372 violations | A keyframe took over 800 ms to leave the origin, which dropped its tail as stale. Nobody could decode it. | A push may wait for its burst as well: 1 violation. The origin rescues up to the deadline. |
| Every lane cut off at every keyframe | The pieces of a keyframe appear at once, and then nothing new does. | The test for a flowing stream allows for all of them: 0.5 points less overhead. |
| Single viewers that missed 2.3 s | Two hiccups in a row outlasted the links, and were taken for a cut. | Datagrams for closed links show that it was a hiccup, and nothing is skipped. |
| Viewers behind symmetric NATs that never played | Open hosts' places went to relays, and these viewers were shed. | They outbid others at any open host but a root (2 violations fewer a run in corners), and are not shed. |

**Lost:** leads to open hosts only, and more lanes from one host, for those viewers (nothing); rationing repairs behind our own queue
(nothing); counting half of a whole keyframe at the ends of the rate's window (`play_p50_ms` +11). Booking 12% less takes 24 ms off the
p99 of homes, and adds 7 to the finals'. It should follow the stream's bursts, but we have not measured what it costs when upload is short.
