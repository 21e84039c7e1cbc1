# What a crowd of browsers does with its upload

**Only the false alarm's fix is in the product.** The rest doubles the bitrate and halves the servers' share, but costs bad minutes, so it was left on a branch, `arena-economy-trials`. **That branch is lost**, and this page is all that remains of it.

All figures are simulated, one run each, on seed 1 unless they name another. The *bench* is the arena's audience, ladder and churn with 400 viewers at one edge of 300 Mbit/s, for 80 s.
The *long bench* lasts 120 s and has the raid. Starts and roots weigh about twice as much in their servers' share as in the arena.

## Problem

The audience has 9.9 Mbit/s of upload a viewer, and watched 2.05. Servers sent 33% of the bytes. Counting every byte by class and purpose showed why.

- Each viewer ordered 135 to 170 lanes a minute, and opened 60 to 130 channels. It moved for a gain of 42 ms while it played 1.7 s behind.
- Early repairs were 12% of the coded bytes, and the edge was the quickest source of them.
- A browser with fibre believed in 23 of its 38 Mbit/s after a minute.
- `ClimbGate` kept nearly everybody in 480p for the first minute, and 2% ever reached 1080p.

## Steps, with the level fixed by hand

The base was 720p, and 9 Mbit/s earned 1080p. This separates what the mesh can carry from what the steering asks of it.

| Step | kbit/s, mean; geometric | Servers | Bad minutes | Decode p50 |
| --- | --- | --- | --- | --- |
| Long bench, before, with its own steering | 2,054; 1,886 | 32.6% | 3.5% | 215 ms |
| Calm lanes, patient repair, no loans beside a stream, quicker probes; no 1080p | 2,380; 2,314 | 19.7% | 3.6% | 308 |
| The same with 1080p | 2,228; 564 | 33.2% | 54% | 735 |
| Bench, without the false alarm below | 3,254; 2,607 | 30.7% | 22% | 683 |
| and repair waits 300 ms, not 150 (A) | 3,459; 2,966 | 29.1% | 14% | 675 |
| A, with SCTP's window switched off, to see what it costs | 3,560; 3,103 | 18.6% | 6.6% | 306 |
| A, booking a fifth less of each uplink | 3,202; 2,502 | 31.3% | 25% | 665 |
| A, with all viewers in one region (B) | 3,526; 3,036 | 25.7% | 12% | 497 |
| B, the edge repairs last, and at most two suppliers for 720p and five for 1080p (C) | 3,393; 2,716 | 20.9% | 18% | 567 |
| C, with fewer carriers who give all their upload | 3,445; 2,800 | 21.8% | 15% | 613 |
| The same, and the weakest carry (D) | 3,441; 2,775 | 22.0% | 15% | 595 |
| D, a gentler estimate after a queue, and uplinks under three lanes give nothing (E) | 3,409; 2,857 | 22.0% | 12% | 599 |
| E, without the limit on suppliers | 3,506; 3,001 | 21.6% | 11% | 556 |

- **Calm lanes** cut orders to 13 to 24 a minute, and channels to 31 to 43.
- **Every climb to 1080p raised the poison alarm.** A probe holds incomplete pieces for 3.3 s, and the limit of 192 was made for 30 frames a second. Most of that rung's lanes then ran sealed, at two SCTP packets a row.
- **SCTP's window is the limit at 1080p.** A packet waits a mean of 95 to 130 ms at each browser, and one in seven waits over 300. The window passes a fixed number of packets in a round trip, so on the branch a page joins the nearest of five edges.
- **Seats run out before upload.** Suppliers had filled about nine tenths of their seats with about half of their upload. A carrier takes two seats and loses two, so a few who give everything cut a phone's evictions from 19 to 5 to 8 a minute.
  It made no difference who they are. Forcing viewers onto fewer suppliers was a wrong guess: it fills the windows.
- **Doubling the estimate of an uplink** made cable lines believe in 1.15 times their rate, and probing at 1.6 times the estimate, 1.25 times. Links that open during a probe take its queue for distance, and the gauge trusted the second lowest of a round.
  With the median, and probes at twice what is proven, one cable line in twenty was overrated by 15% or more, against one in three.

## With the steering

| Bench, one region | kbit/s, mean; geometric | Servers | Bad minutes | What went wrong |
| --- | --- | --- | --- | --- |
| No gate; repair waits 300 ms | 2,532; 2,253 | 27.0% | 9.0% | The audience began in 480p, and a third of it went on carrying that |
| The same, 100 ms | 2,560; 2,279 | 26.7% | 3.6% | |
| A shard of pages begins in 720p | 2,650; 2,396 | 27.1% | 4.3% | An early peak called 97% of 1080p's viewers to carry, and they were let go at 1% a second |
| At most half carry, and the lent rung waits 20 s before it falls | 3,215; 2,884 | 22.3% | 7.1% | 1080p became free, probably since the census counts only eight phones behind one address |
| 1080p costs at least 9 Mbit/s | 3,111; 2,445 | 29.6% | 41% | A peak called 29% of the audience to carry 480p, and 720p starved |
| No rung's carriers follow a peak | 3,474; 3,058 | 20.5% | 4.1% | |
| A late mesh opens no HTTP stream | 3,514; 3,126 | 18.7% | 5.6% | |

The last four rows also have [the page's buffer](page-buffer.md). Most rows bundle several changes, so a change's own gain is known only where a row names one alone.

## With a crowd and an edge's death

This copy of the arena lasts 90 s, and has 1,000 viewers at four edges. The crowd comes at 50 s, and an edge dies at 55.

| | kbit/s, mean; geometric | Servers | Bad minutes; worst class | Broke promise 3 | Played behind, p50 | Start p50 / p99 |
| --- | --- | --- | --- | --- | --- | --- |
| The branch, before the cure of [the second collapse](arena-collapse.md) | 2,998; 2,367 | 23.7% | 22%; 44% | 26 | 2.0 s | 1.0 / 3.7 s |
| The same, 1080p from 21 Mbit/s, and dependents get 45% of an edge | 2,533; 2,087 | 25.4% | 20%; 38% | 32 | 2.0 | 0.9 / 2.6 |
| The same, no 1080p | 2,318; 2,205 | 24.7% | 17%; 32% | 15 | 2.0 | 0.9 / 2.7 |
| **The product**, with that cure | 1,380; 1,240 | 44.9% | 1.2%; 10% | 0 | 1.8 | 0.8 / 1.9 |
| **The branch**, with it | 3,207; 2,687 | 22.5% | 8.3%; 18% | 8 | 1.8 | 0.8 / 2.1 |
| **The same, no 1080p** (`kWideCost = 100`) | 2,377; 2,299 | 21.8% | 2.2%; 12% | 0 | 1.8 | 0.8 / 2.0 |

We blamed 1080p, and then the edge's budget, for the stalls after the death. Both guesses were wrong: the cure of the HTTP streams took the bad pieces that begin in those ten seconds from 185 to 11.

## Each part, on fresh seeds

That copy, lengthened to 105 s, on seeds 9111 to 9113. Each row from the third to the seventh takes one part out of the second.

| | Broke promise 3 | Bad minutes, % | Mean kbit/s | Servers |
| --- | --- | --- | --- | --- |
| The product, at 11a6cebe | 4, 1, 2 | 2.8, 2.7, 2.0 | 1,640 | 36.9% |
| The branch, no 1080p | 0, 5, 3 | 1.9, 2.6, 1.7 | 2,353 | 19.9% |
| without the nearest edge | 8, 2, 0 | 3.6, 3.1, 2.3 | 2,341 | 21.7% |
| without eager probes | 4, 3, 3 | 3.0, 2.3, 2.0 | 2,351 | 19.7% |
| without patient repair, which asks the edge last | 3, 2, 3 | 2.5, 2.2, 1.4 | 2,340 | 22.5% |
| with loans beside a stream | 2, 2, 4 | 2.2, 2.1, 1.6 | 2,352 | 20.6% |
| without the light start | 3, 3, 1 | 1.9, 2.6, 1.7 | 2,343 | 20.1% |
| Only calm lanes, patient repair and no such loans (*calm*) | 3, 6, 3 | 2.1, 2.4, 1.9 | 1,815 | 28.5% |
| The branch with 1080p, and lanes offered up to an age of 1,300 ms | 5, 102, 1 | 9.3, 33.4, 2.6 | 3,198 | 20.1% |

The steering brings most of the bitrate. Eager probes and the light start bring next to nothing without 1080p. Offering older lanes, which we had expected to steady 1080p, did not.
The nearest edge is worth about one point of bad minutes, but costs each joiner five handshakes, and makes a page's shard a race. So the next runs leave those three out, and have [the quicker step down](long-queue.md).

| 4,000 viewers; seeds 8701 and 8703 | Broke promise 3 | Bad minutes, % | Worst class, % | Mean kbit/s | Servers, % |
| --- | --- | --- | --- | --- | --- |
| The product, at cc6b3416 | 21, 27 | 1.9, 3.5 | 5.5, 13 | 2,027; 1,943 | 28, 32 |
| Calm, on 8703 only | 32 | 4.2 | 10 | 2,149 | 23 |
| Calm and the steering, no 1080p | 22, 28 | 2.6, 2.8 | 8, 7 | 2,390; 2,347 | 16, 18 |
| The same, 1080p from 24 Mbit/s of upload | 23, 33 | 2.7, 4.0 | 9, 11 | 2,652; 2,578 | 17, 19 |

**None of it went into the product.** The third row ties with the first on promises and bad minutes. But on seed 9111 of the short copy it had 4.3% bad minutes, against 1.7% with the quicker step down alone.
The last row had 13% against 7% in the narrowing runs. DSL and mobile lines pay for 720p.
With 500 real clients on one nearly saturated machine, the last row collapsed once (366 broke promise 3, against the product's 11), and once gave the best real run so far: 6 broken, 11.5% bad minutes, 2,534 kbit/s and 27% from servers.

`arena-economy-trials` now holds the last row. `economy-knobs` has every part, each with a switch.
3,600 kbit/s needs about a third of the audience in 1080p, and SCTP's window makes that rung too late to survive a fault.

## Left to do

- Half of the last row's bad minutes are joiners' stalls, mostly of native viewers and on DSL. A native joiner counts as relaxed though it has no page's buffer, and DSL probes beside its HTTP stream. Neither is traced.
- With 1080p the median decode age is 520 ms, and the p99 1,360. A lane that is older than 900 ms is offered to nobody, whatever the playout delay, so a fault has little slack.
- No run of `browsers.toml` with edges.
- On real processes, 13 scripts with edges or a ladder passed four or five times each with the branch, on a busy machine. `product.page_ladder_faults` failed 3 of 9 runs with it, and 1 of 10 without.

## Native audiences, in the product

| 1,000 viewers | Promises | kbit/s, mean; geometric | Decode p99 | Bad minutes | Servers |
| --- | --- | --- | --- | --- | --- |
| Uplinks of 1,000 to 8,000, the finals' churn; seed 8711 | held | 2,776; 2,678 | 369 ms | 0.1% | 1.5% |
| Uplinks of 1,000 to 4,500, no declared overload; seed 8712 | held | 1,328; 1,290 | 343 ms | 0.3% | 1.4% |

The second told nobody to retry, but has only 74% of the 1,805 kbit/s that a linear program allows. The aim was 80%.
