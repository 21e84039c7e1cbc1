# Offices, guests and carriers: viewers who share a line

**Problem.** Fifty clients behind one real NAT pulled 55 to 67 copies of the stream through their line. The lab could not show that: each viewer had a line of its own,
and viewers at one address never reached each other.

## The lab's sites

A class with `lan` now has a shared line, private addresses, and a hairpin or none ([scenarios](../docs/scenarios.md#sites)).

The simulator runs each host alone, on any thread, and a shared queue belongs to none of them. Three ways were weighed, and only the last was built:

| Way | Why not, or why |
| --- | --- |
| Push into the shared queue when a host sends | Hosts run through their windows one after the other, and a packet may first wait 200 ms in its own uplink. The queue would see time run backwards |
| Give each viewer an equal part of the line | Then a few cannot fetch for the rest, which is the point |
| A router that runs between rounds, on the packets sorted by time | Exact, and the same on any number of threads. It is serial, and the 2 ms hop makes rounds five times shorter, but only in a scenario with a site |

Two browsers in an open LAN reach each other as through a hairpin. That stands for ICE's local candidates, and is a hope: the lab's real clients do not link that way behind a real NAT, and of six Chromiums one was fed inside.

## The baseline

Simulated, one seed, `scenarios/sites`: 50 viewers at the site and 50 at home, 2.5 Mbit/s, 100 s, and a fifth of the site failing in a minute. Every promise held in each.

| Site | Copies in (peak in 5 s) | Out |
| --- | --- | --- |
| Browsers in an open LAN | 16.0 (37.3) | 11.7 |
| Native viewers, no hairpin | 50.9 (57.5) | 14.6 |
| Native viewers, with a hairpin | 10.9 (13.4) | 7.5 |
| Browsers on an isolating Wi-Fi | 61.6 (76.9) | 10.4 |
| Phones behind a carrier's NAT | 56.0 (71.8) | 2.6 |

Where a way through the LAN exists, the mesh finds it often, because it is quick. Half of this audience is in the office, so that flatters it. The office's fast desks also become the relays of the homes.

Existing scenarios are unchanged: `homes` and `arena` with 40 viewers print the same verdict before and after.

## Taking the stream once: tried, and not landed

[unlanded/offices.patch](unlanded/offices.patch) needs no set-up and no new message. A *mate* is a neighbor at one's own public address whose link has opened, with a round trip under 25 ms.
So an address alone changes nothing in the mesh.

| Rule | |
| --- | --- |
| Toll | With a mate, a lane or a repair from outside counts as 400 ms later. Nobody is elected: viewers move to mates until only the top of each lane's tree is left outside |
| Crowd | With four mates, a viewer feeds no outsider, bids like a leaf, and keeps two idle links outside. Those are the spare for a desk that leaves |
| Repair | One that mates feed repairs only from them |
| Tracker | A batch begins with up to three givers from the asker's own address |
| Stagger | When a lane breaks, a crowd's viewers go outside after an exponential wait of up to 1.5 s |

All figures are simulated, on one seed unless said. The stagger came last, with a stricter repair rule, and only runs of all five rules have it.

**Fifty native viewers, with a hairpin** (`office-native` with `hairpin = true`). Every promise held in each run.

| | Copies in (median, peak) | Out |
| --- | --- | --- |
| Before | 10.9 (peak 13.4) | 7.5 |
| The first four rules, seeds 1 to 3 | 2.2, 2.1, 1.9 (1.6, 5.3 on seed 1) | 0.5 on each |
| without the toll | 16.0 (16.0, 21.1) | 0.7 |
| without the crowd | 1.7 (1.3, 3.6) | 3.9 |
| without the repair rule | 2.0 (1.6, 4.1) | 0.4 |
| without the tracker's | 2.2 (1.7, 4.5) | 0.6 |
| All five | 2.0 (1.4, 4.9) | 0.5 |

The toll saves the downlink, and the crowd the uplink. The other two gain nothing here. Mates meet by chance when they are half of the audience, so the tracker's rule is untested where it matters.

**Those without a mate.** Phones behind a carrier's NAT, `homes` and `arena` give the same figures as before. Isolated guests take 61.7 copies instead of 61.6, and start as quickly (p99 1,044 ms against 1,045).
Native viewers without a hairpin still take 51 copies, since they know no private address.

**A campus of 200 native viewers with a hairpin, on a line of ten copies** (`campus`, made native, with `--viewers 250`). All three runs break promise 3.

| | On time | Start p99 | Copies offered to the line (median, peak) |
| --- | --- | --- | --- |
| Before | 53.5% | never | 147.9 (161, 194) |
| The first four rules | 96.4% | 16.5 s | 16.8 (6.2, 124) |
| All five | 98.2% | 17.5 s | 13.2 (5.9, 49) |

The first misses are of video born at 29 to 38 s, when viewers still arrive and the first desks fail. A stampede is the likely cause: one break sends everybody outside, which fills the line and breaks the other lanes.
The stagger cut the peak, and did not end it. The full 1,000 were not run.

**Why it has not landed: it harms browsers.** In `office`, the first four rules took 16.0 copies in to 9.7, and 11.7 out to 0.8. After other changes to the page and the mesh, the same rules gave this:

| | Copies in (median, peak) | Out | The servers' share |
| --- | --- | --- | --- |
| Switched off | 15.7 (11.8, 36.8) | 4.9 | 20% |
| On | 29.0 (25.1, 77.8) | 1.3 | 45% |
| On, without the crowd | 16.5 (3.9, 78.4) | 3.8 | 31% |

Every promise held, but from 45 s on most of the audience, homes too, fell back to the HTTP stream several times. The first guess was a root that passes its lane only inside. That is at most part of it, as the last row shows.
The next guess is that the toll draws a shard's only root of a lane away from its edge.
The fault is still there with the shard's new steering and all five rules: 21.8 copies in (4.9, 84.3) against 12.1 (7.3, 32.4), and a servers' share of 41% against 20%.

**A campus of browsers does not even start**, with the patch or without: the two runs of 200 are identical, and 73% of all joiners are told to retry. Each page first loads 615 kB and takes the HTTP stream, and 6.7 arrive a second.
The pages of 1,000 viewers alone are 490 s of that line.

## What is left, in order

1. Trace the roots in `office` at 45 s. Try the toll only for lanes that no outsider takes from us, and let a root go on feeding outsiders until it has been replaced.
2. Let a joiner at a known site try its mates before the HTTP stream, and hold joiners back while the line is full. The viewer's code must be cached before the event, or come from a mate.
3. Send an address's viewers to one shard, up to a limit that spares a carrier's. `StreamSite` deals shards in turn, and `EdgeDirectory::take_place` at random. Each shard is one more copy.
4. Native viewers without a hairpin. A tracker must not pass private addresses on, since strangers share a carrier's address. Let viewers broadcast a tag of the channel in their LAN and dial who answers.
   Leads and introductions must then name a private address only to mates. The lab routes private addresses, but no program uses them yet, so with real processes that path has not been run.
5. Idle links: a status to an edge or a spare outsider from each of 1,000 desks is several copies by itself. Only those near the top of a lane need them.
6. A viewer has at most 8 links to one address, its own included, and a cheat's address is shunned. Both need an exception for one's own site. Ladders and tickets have not been tried.
7. The edge inside the network, its guide, and the saving in the event's report have not been begun.
