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

## A first design, which harmed browsers

It was kept as `journal/unlanded/offices.patch` in b2691eab, and needed no set-up and no new message. A *mate* is a neighbor at one's own public address whose link has opened, with a round trip under 25 ms.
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

**It harmed browsers.** In `office`, the first four rules took 16.0 copies in to 9.7, and 11.7 out to 0.8. After other changes to the page and the mesh, the same rules gave this:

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

## The design that landed

[The specification](../docs/spec/sites.md) has its rules. All figures here are simulated, with one seed, unless said.

**Why browsers got worse.** Both guesses about roots were wrong. A trace showed all 50 pages opening their HTTP stream within 40 ms, about every 16 s, with no lane broken. One packet had been lost outside, and so was missing at every desk.
The toll made each importer ask its mates for it, one after the other, and each refused. After 1.4 s the pages gave the mesh up. Their 100 streams filled the edges, which is what hurt the homes.
An importer now never asks a mate that has not advertised the segment.

| Copies in: mean (median, peak) | Importers ask any mate first | Only one that has it |
| --- | --- | --- |
| `office` | 26.0 (19.7, 84.4), servers' share 47% | 6.3 (2.7, 26.2), 19% |
| `office-native` | 2.0 (1.2, 4.9), 32% bad minutes | 2.1 (1.5, 5.1), no bad minute |

**Why the campus stampeded.** A joiner had lacked its lanes "for ever", so the wait before going outside never applied to it. And a full line forbids moves, also the one move that would relieve it.
With both mended, 200 native viewers on a line of ten copies went from 8.8 copies (2.7, 29.1), 9% bad minutes and a start p99 of 4.3 s to 1.8 (1.7, 3.5), none and 1.0 s. The two were not measured apart.

| Other steps | How it showed | Gain |
| --- | --- | --- |
| A dial to a private address goes ahead beside one to the public address | For 10 s no desk met a mate: a host was dialed at one address at a time | `office-native` from 7.8 copies to 2.0, with the next |
| A joiner in a known crowd waits for its mates | The edge's link opens first, so each page ordered about 1,200 packets from it | Those fell to none after the first 10 s |
| Those whom an in-house edge feeds are next in line | When it died, they waited 1 to 2 s before they turned to the backup | With the repair rule, the peak fell from 74 copies to 6.5 |
| Importers' ranks | By reasoning: two that move under each other are both cut off | Not measured by itself |

**Finding the LAN without a hairpin.** A tracker could pass private addresses on to the same public address, but a carrier's strangers share that. A well-known multicast port would be one more open port, and several viewers on a host would have to share it.
So the tracker passes on only a port, and the asker broadcasts to it. The price is that each subnet takes its own copy.

**One shard for a site.** Hashing the address would also put a carrier's thousand phones into one shard. Instead shards report the sites whose viewers really feed each other, and the trackers list the largest group's shard as if it were an in-house edge.
That reuses the whole way inside. It needs two of a site to meet by chance, which 50 viewers do in up to a few hundred shards.

**The in-house edge** is found through the servers outside, since a link is the same for everybody and DNS would need more set-up. The page, not the server, decides to go outside, so a list that is a second stale costs only 300 ms.
A real Chromium at first never reached it: a public page needs HTTPS and the person's permission, or a policy, to fetch from a private address.

**Those without a LAN.** An arena of 120 gave the same figures with the tracker's tries at one's own address and without. `carrier` took 55.4 copies before and after, with a start p99 of 1,000 and 1,002 ms.
Guests who share the address of an in-house edge and cannot reach it had a start p99 of 0.98 s (browsers) and 0.86 s (native).
Fifty behind a carrier's hairpin, with uplinks of only 0.5 to 3 Mbit/s, kept every promise and took 36 copies.

## Where it stands

[The figures](../docs/figures.md#offices) of the offices are of 83bd936d, on seeds 11 and 12, which no rule had seen. With tickets (seed 13), `office` took 7.3 copies (2.9, 26) and kept every promise.
The campuses and the real run are of builds a little before it. With a ladder, such a build took 4.6 copies (3.2, 11.5) of the top rung, and played that rung.

- **Browsers miss 3 copies in the mean.** In the median they import one copy by lanes. The rest is HTTP: each joiner's page, code and first seconds, and each page that returns from a pause. The 50 joins are the peak.
- **The campus of 1,000 collapses**: 62% on time, 68% of the joiners told to retry, and 236 copies offered to a line of ten. It was not traced, as one run took 25 minutes. The likely cause is that 33 arrive each second,
  and the line is full before four have reported a mate, after which nobody can get the first whole copy. It was not run with an in-house edge.
- **Fifty real native viewers** took 1.2 copies. The judge then saw the viewers play a segment over 6 s old, all at the same place, and their own reports say 98.8% on time. The machine was at a load of 90 with much steal, and the run was not repeated.
- **Four real Chromiums without a box took 1.4 copies**, and 1.0 once their one failure had passed, with 99.0% on time. The report gave them a peak of 7 viewers, since those who move stay members of their old shard for a while.
- **Eight saved almost nothing.** At 0.4 Mbit/s, they took 8.5 copies and played 73% on time. Some did feed each other. They shared three cores of a machine at a load of 60, which may explain both: a starved tab is over 25 ms away, and falls back to HTTP. It was not traced, and had no control.
- **`product.offices` has not passed 20 times.** Its first story failed 9 of 12 runs that shared three cores three at a time. In the three that were traced, all viewers' lines came late in the same millisecond, mostly before the fault, so the host had stood still. The other two stories passed each time.

**A dozen Chromiums on idle cores do save.** `KIND=chromium FANS=12` of `bench/office.mjs` ran three times at 34545ce3, at 1 Mbit/s, on half of a quiet 32-core machine. They took 1.71, 1.78 and 1.69 copies and sent 0.15, with 100% on time and no stall.
The line carried 1.1 to 1.3 copies in calm. Each of the two replaced viewers raised it to 3.1 at most, for about 10 s. So the eight above were probably starved.

Next, in order:

1. Hold a site's joiners back at the tracker until its first few have the stream, and admit them as fast as mates have places. Trace `campus-native --viewers 600` first.
2. Let a page at a known crowd take its first seconds from a mate, or from the lowest rung only.
3. Fetch the viewer's code from the in-house edge, with a hash in the page.
4. Let the lab's real clients link inside a LAN.
5. Keep a site to one or two rungs, and name no carriers there.
