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
