# The opening crowd of browsers

**The problem.** After the core's rewrite, `browsers.toml` broke promise 3 31 to 112 times a run (9add3ac, seeds 1 to 6), and told 60 to 72% to retry.
All figures are simulated unless they say otherwise. Those that were read had not played within 15 s of joining in the first 20.

| Cause | Mend |
| --- | --- |
| A dial at a native host expired after 1.2 s, before a far browser's channel had opened | It waits as one at a browser does. |
| A phone called browsers for 4 s before it knew of its symmetric NAT | Two trackers tell it in a round trip. The first answer then has nine open hosts. |
| The open hosts' links and seats were all taken by browsers that had others to turn to | Those get fewer of them. A captive may take the last seat. |
| The trackers' lines were full from the 14th second; copies and verdicts took 40% | A third as many statements. Calls stay at one tracker where they can. |
| Roots failed their 3.5 s trial before browsers had stated, and ten of fourteen changed each second. Whole seconds reached nobody | The trial runs slower, and a lane settles for 1.5 s. With 120 viewers, 49 violations on six seeds became 5. |
| Lanes were 150 to 500 ms old at the first and second hop | The origin books 8% less, and hosts near it keep no urgent room. |

`neighbors_max` read about 90 because DTLS's flights are as large as coded packets. The contract counts coded packets, so in a channel the simulator now takes the sender's word.

| `browsers.toml`, on c8406bd with these mends | Violations | `play_p50_ms` | `origin_share` | Told to retry | `neighbors_max` |
| --- | --- | --- | --- | --- | --- |
| 1,000 viewers, seeds 1 to 8 | one, on seed 7, after a fault of its own | 780 to 1,052 | 0.6% | 30 to 58% | 20 |
| 20,000, seeds 1 and 2 | 15,342 and 15,655 | 999 and 1,025 | 1.3% | 90% | 20 |

The rules were chosen on seeds 1 to 7. At 20,000 the median joiner waits 18 s. That was not traced; by arithmetic, a tracker has half as much line for each joiner as at 1,000.

**Why so many are still told to retry.** With SCTP's headers and acknowledgements, the audience needs about 73% of its upload, and a browser believes in all of its own only after 4 to 6 s.
So the opening is a shortage, and joiners queue. With every uplink known beforehand and trackers' lines ten times as wide, 20 to 46% of that crowd were still told to retry.

**What lost** (the first 28 s, two to six seeds each; seeds differ by more than most rules):

- More dialing: more leads, leads to other joiners, a search at each new neighbor, no browser's patience. All made lanes later.
- Joiners that bid modestly, or order no repair. Booking more, or less. A higher first guess of the uplink, or quicker growth.
- Longer trials for idle links, and ignoring leads to native hosts: 60% told to retry, against 44.
- Waiting longer for a late lane before repair. It looked like the cause of a collapse, and gained nothing.
- Owing a second more after a cut, since channels open slowly. At 160 ms that backlog came too late: 27 violations, against 5. So it is 0.4 s, and at 160 ms a cut can still break promise 3.

## The start

Real Chromium at 80 ms, medians of 11 to 24 tabs on 8 cores, in ms from opening the link:

| | Viewer runs | First call | It opens | Six lanes | Plays |
| --- | --- | --- | --- | --- | --- |
| Before | 1,057 | 1,451 | 2,294 | 2,850 | 3,854 |
| One script, spare connections, no knock | 904 | 1,229 | 1,852 | 2,082 | 3,009 |

The rest is the wait for a keyframe. A backlog of over a second came no sooner than the next one, so it is skipped (simulated: 2,286 ms became 2,172).
Without the tracker's cookie it would be 30 to 40 ms less, but a browser's knocks are what tells native hosts that they are open. `-Oz` saves 44 of 303 kB, less than a round trip.
A lost INIT or INIT ACK costs Chromium a second; any other lost packet of an opening, at most a third of one.

## Real Chromium

`bench/browsers.mjs` on a 32-core AMD EPYC VM, on c8406bd with these mends. Every run kept promises 1 to 4, with the bytes checked. † The host took 7% of the CPU.

| | Decoded, p50 / p99 ms | Played, p50 ms | First picture, p50 ms | Overhead | Browsers' share | A relaying tab's CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 40 viewers † | 184 / 539 | 726 | 3,173 | 30% | 93% | 49% |
| again | 181 / 480 | 678 | 2,839 | 31% | 93% | 48% |
| again | 176 / 482 | 679 | 3,010 | 30% | 93% | 49% |
| simulated, mean of 8 seeds | 179 / 445 | 627 | | 31% | | |
| 24 viewers, 40 s, `LOSS=0.02` | 255 / 1,677 | 1,824 | 4,279 | 51% | 89% | 59% |
| `ROUND_TRIP_MS=160` | 459 / 1,283 | 1,487 | 6,205 | 46% | 89% | 52% |
| `PHONES=0.25` | 240 / 972 | 1,238 | 3,370 | 39% | 88% | 53% |

Each of the last three also ran three times on 8 cores with all clocks slowed fourfold, and kept every promise. They played 911 to 1,859, 1,217 to 1,253, and 989 to 1,306 ms behind.

## A tab's CPU

By thread, it is about 12% of a core and 1.9% for each hundred packets a second, in or out: 27% at 760, 42% at 1,500 (ten tabs on 8 cores). The worker takes 8 to 12 points, the rest is Chromium's
handling of packets. AES-GCM in JavaScript, which we suspected, takes 12 µs a packet: under one point. So 30% needs fewer packets, and by our estimate a third of them are SCTP's acknowledgements.

## A second reader

Four things were mended. A browser's claim to be captive again waits for a tracker. Trials are slow only among browsers; a squatter then lasts up to 10.5 s. A root that has failed its trial does not count as settling.
Preferring a tracker's own browsers had halved the browsers' share of an answer (44% to 22%); a wait that `siblings_test` had gained only hid a tracker's bug, and is gone.
With the fixes behind them broken, nine of the new tests failed. Twelve sweep events without browsers gave the same figures as before. A hello without a cookie gains a browser nothing that a knock over its channel would not.
After these mends and the quick start, but before the safety net, seeds 1 to 3 of 1,000 kept every promise, played 780 to 887 ms behind, and told 26 to 51% to retry. The other figures here are older.
