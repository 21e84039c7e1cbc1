# Capping what a viewer takes

**Problem.** 8% of viewers who ordered everything from everyone stopped the stream, and 8% who boasted broke it ([liars.md](liars.md)).
No neighbor can tell a glutton from an honest leaf: each sees one small order.

All figures are simulated unless marked: `mixcast-lab sim scenarios/takers.toml --seed N`, with the hostile tenth's behavior changed, at adc20bd.

## Two designs

*Local* is all that a host can do first-hand: once cheated, it gives one lane to each neighbor, believes no high bid, and doubts untried
offers. It was built by ignoring the verdicts at viewers. *Ledger* adds the trackers' sums. 500 viewers, seed 1.

| | Local: p99, broken promises | Ledger: p99, broken promises |
| --- | --- | --- |
| No attack (`finals`) | 334 ms, none | 336 ms, none |
| 10% gluttons | 6,000 ms, 509 | 499 ms, none |
| 10% boasters | 6,000 ms, 625 | 449 ms, none |

The local design fails because it cannot tell givers either, so it must be mean to all. A milder one (two lanes, no doubt of offers) broke 240 with 1,000 viewers.

Not built: **signed orders**, two of which for one lane would convict their signer. They need a second key for each viewer, and a tracker's word at
each first contact all the same. Holding a suspect to the suppliers that it names gives the same cap, and convicts nobody.

## With 1,000 viewers

| Hostile tenth | Seeds | p99, ms | Joiners told to retry | Promises |
| --- | --- | --- | --- | --- |
| None (`finals`) | 1 to 3 | 356, 371, 359 | 0.1% | held |
| Gluttons | 1 to 3 | 523, 727, 565 | 10 to 20% | held |
| Gluttons, with tickets | 1 to 3 | 536, 589, 528 | 7 to 25% | **one viewer's broke**, on seed 2 |
| Boasters | 1 | 468 | 2.1% | held |
| Accomplices | 1 | 535 | 1.0% | held |
| Polluters | 1 | 432 | 0.4% | held |
| Sly gluttons; slanderers (shortly before) | 1 | 591; 381 | 17%; 0 | held |
| Gluttons with a new key every 13 s (shortly before) | 1 | 683 | 22% | held |
| The same, but a fifth (500 viewers) | 1 | 930 | 64% | **32 broke** |
| Gluttons with a new key every 13 s, with tickets (500 viewers) | 1 | 493 | 10% | held |
| Gluttons, 150 **real processes** on 8 cores of an AMD EPYC VM, c630381 | 1 | 516 | 5.6% | held |

The aim was 1.5 times the finals. With tickets it is 1.47 to 1.59. Most of the slowest hundredth falls in the first 20 s, when every glutton is new.

**Cost without an attack**, against the commit before, seeds 1 to 3. `finals`: p99 350, 361, 354 → 356, 371, 359 ms; median start 666, 660, 622 → 645, 660, 626 ms;
overhead 12.1 → 12.3%. `homes`: p99 874, 871, 807 → 859, 855, 823 ms; median start 1,068, 1,117, 1,068 → 1,125, 1,176, 1,106 ms; overhead up by 0.3 to 0.5 points.
A crowd of 300 in 2 s had a p99 about 15% higher, and we did not find out why.

## Wrong guesses

- **Boasters do their harm by offers, not by bids.** With bids capped the stream still stopped: four honest lanes in ten were ordered from boasters at
  any moment, since leads and plans both prefer the best offer. Counting an untried offer as the median mended that, and costs about 50 ms while it is on.
- Believing the offers of those whom the ledger knows to give saved 20 ms against boasters, and took accomplices' p99 from 581 to 966 ms.
- A lane on trust for each overdrawn neighbor was a lane for each new link. Those who give nothing now share one trust.
- That let slanderers break 64 promises: a lane that was being handed over counted as a breach. It no longer does, and a supplier is heard only for about what it gives.
- Reporting a greedy neighbor out of turn, and rationing the repairs of all who are not known to give, changed nothing.

## Not solved

While hosts are wary, a tracker of the least size is near the limit of its uplink. With 200,000 viewers a heartbeat takes 10 s, so a new glutton has five times
as long; that has not been run.

## The alarm's quorum

At first a viewer took up the alarm from a majority of its neighbors. When the first poison reached less than half of the audience, the rest
never heard, and were poisoned later: 4 of 32 seeds of the story in `hostile_test.cpp`. A fifth, and at least three, is now enough. One or two
liars still cannot turn mixing off, but a tenth of the audience probably can. It could, so it is a majority again: [ledger.md](ledger.md#the-alarm).
