# Why a crowd's first picture came late

**Problem.** After [the cold start's first mends](cold-start.md), 2 to 6% of homes' joiners were still told to retry, a quarter on busy Wi-Fi, and a third of the sweep's
broken runs were joiners that never played. All figures are simulated.

## Where the time went

We traced every joiner of an event's first 20 s. Medians in ms, at 9add3ac for homes and at b8c97ae for the others:

| | First link | Six lanes | Uplink known to 70% | Plays | Cause |
| --- | --- | --- | --- | --- | --- |
| Homes, told to retry: 41 phones of 43 | 490 | 2,970 | 1,730 | 4,320 | They piled up at the few hosts known to be open, whose tables of links and seats were full |
| Jitter, told to retry | 370 | 2,100 | 1,650 | 4,490 | A true shortage. After 4 s the audience knew of 54% of its upload, and a fifth of that went to control traffic |
| Corners, came in the third second | 250 | 1,040 | 690 | 6,820 | Nobody holds the first keyframe, and the next is 8.3 s later |
| 39 sweep events with a joiner that never played | | | | | Most have downlinks of 1.4 streams, which **our own probes and backlogs** filled |

## What we kept

Some sixty switches were set at random in thousands of short runs, and each one's effect was fitted. The effects below are at least twice their standard errors.

| Change | Effect, by itself |
| --- | --- |
| The next two joiners knock at a new member, which says at once that it is open; a symmetric joiner asks again as soon as it knows | Homes: 2.7 → 1.9% told to retry (six seeds) |
| 47 links, not 31 | Finals' first 600: `start_p50_ms` −12% |
| A stranger is held to few lanes only while cheats are about | The same, −4% |
| A keyframe from the lanes replaces a backlog; nothing before the target is repaired | Homes' first 600: −5% |
| The first probe is sized by the jitter, which is now learnt from the first datagrams | Jitter's first 300: a long first probe takes 25 points off those who retry. Long for everyone, it cost the finals 8% |
| A probe sends each sink 120 ms of stream at most, at three streams' pace at first | The 39 events: 14 to 22 points fewer runs with such a joiner. Jitter: 6 points |
| Shorter probes, sooner, and no leaning to the low side | Jitter's first 200: 3 to 4 points each |
| A joiner's window is 400 ms, and closes at 60 ms of queue | The 39 events: about 10 points each |
| For 2 s a joiner competes only for its home lane | Jitter: 4 points. The 39 events: about 10 |

`tools/scoreboard OLD NEW --seed 7300`, 9add3ac against all of them, on 8-core VMs. These seeds also chose between the last three builds.

| | Told to retry (worst) | `start_p50_ms` | `start_p99_ms` | `decode_p99_ms` |
| --- | --- | --- | --- | --- |
| finals, 8 seeds | 0.03 → 0.03% | 702 → 665 | 2,032 → 1,829 | 327 → 326 |
| homes, 7 | 2.6 → 0.25% (0.7) | 1,228 → 1,139 | 4,468 → 3,023 | 780 → 782 |
| jitter, 12 | 25 → 5.5% (11) | 2,396 → 1,732 | 6,760 → 4,744 | 976 → 854 |
| homes with phones at `per_address = 100`, 3 other seeds | 0.7% (1.2) | 1,206 | 3,637 | 757 |

On the 39 events, runs with a joiner that never played fell from 66 of 78 to 36 of 117. Of 2,000 fresh sweep seeds from 41010000, none had one. 16 broke after a first picture, and none passed 20 neighbors.

## What failed

| Tried | Result |
| --- | --- |
| Believing a claim to be captive before a tracker confirms it, or letting a captive take three lanes at once | More phones retry, by a half |
| Keeping seats for captives, sparing them when pruning, sending others past open hosts | Within noise |
| Measuring before the first lane, with small padding | Finals' p99 −3 to −9%. Sent to all witnesses it wrecks jitter, probably since loaded paths bunch their pings |
| Idle witnesses first; a lower quantile of their delays | Nothing; 7 points more overhead |
| A joiner's orders marked as not urgent | They counted as moves for the better, which are paced, so the trees stayed deep: `decode_p99_ms` +20% in the first 28 s |
| Joiners bid as viewers that play | Better in the first 8 s of jitter, worse over a whole run |
| Rescues for joiners, or their backlog in the repair class | Jitter's p50 +9%; finals' p99 +16% |
| Always aiming at the newest keyframe | On jitter none is ever finished |
| No backlog if the next keyframe is near | Finals' early p50 −5%, homes' nothing. It needs a byte on the wire; without that, nothing |
| A cushion of 100 ms | p50 −2 to −5%, but homes' p99 +10%: a glitch in the first second costs a whole keyframe interval |

We guessed that joiners were too meek. Every rule that let them push harder made them slower: what they displace is what would have served them.

## What is left

- **Corners.** An eighth of its joiners come in the first 3 s, when the lanes take all upload. They could start only from the first keyframe, with some 240 stream-seconds of backlog between them,
  by an age of 4.8 s. So they wait for the second, and `start_p99_ms` is 9.0 to 10.6 s on six seeds, where it was 9.2 to 15.5.
- **Finals' p99** is made of the first 4 s too: six lanes after 0.7 s, no upload for a backlog, and up to 1 s until a keyframe.
- **The larger table of links costs a shortage.** On `overload.toml` (200 viewers, 1,800 ms, 24 seeds) `patchy_share` rose from 3.9 to 5.4%. With that change alone it is 6.7%, and 5.3% with 39 links.

## A second reader

Two calls in `rate_estimator_test.cpp` now pass the rate that was a constant, and are as strict. The new tests failed with their fixes undone.
One fault was mended: the guarded stranger could be one of the two newest members, which wasted a knock.
