# Who gets a place

All figures are simulated, unless marked.

## Problems

1. `scenarios/hd.toml` (1080p60, twice the upload that it needs) broke promise 3 on seeds 2, 7, 102 and 105, for 83 to 297 viewers: 2 of the 12 fresh seeds from 101.
   Cellular viewers that pass on nothing held all the roots of some lane.
2. At a lone origin, a fourth phone threw out two of three that watched.

## Causes of the collapse

The first guess was the favors for captive viewers: a least bid of 47, and exemptions at the origin from the handicaps for distance and for a failed trial.
They were half of it. The origin's trace showed that nearly every caller's bid had been cut to 20, fibre lines too.

- **The ledger saw a famine where there was none.** As the opening crowd ends, few get in any more, and the reach of new roots lags behind. Three captive joiners
  without a picture were the only other evidence needed. For a minute every honest relay was then an insider (about 25 demotions in each 4 s, against 2 or 3 otherwise).
- **A demoted relay had a handicap of 255, and a captive had none.** So phones evicted roots with twelve receivers.

## Causes of the phones' quarrel

- A joiner that had waited 2 s bid 25, and a phone that played bid 20.
- Even an equal bid displaced: 20 x 0.45 rounded down to 8, while 20 x 1.45 gave 29. One function now gives the margin.
- Equal bids ranked by the age of each place, so each lane evicted a different viewer.
- With those mended, phones that held two spare lanes still fetched the other four as repairs, and the watchers' own repairs were refused.

## What was tried

| Step | Result |
| --- | --- |
| Relays above leaves near the source; no captive's or joiner's least bid; ties ranked alike in all lanes. A captive's bonus at the origin wherever any neighbor has room | hd: seed 105 still collapsed (1 of 6, four of them earlier failures) |
| The same, and a root that fails its trial but is known to serve four stays a relay | 0 of those 4. Not kept: accomplices can vote each other that far, and it does not cover insiders |
| The bonus only where two roots of the lane have room | Kept. The first 32 s of six seeds held, one of them through a false famine |
| No repairs for a viewer that cannot get a whole stream | `PhonesAtALoneOrigin`, four shuffles: from 5 failures of 32 to none |
| Captives are no witnesses of starvation | Kept. No false famine in the first 32 s of twelve seeds, against one of six |
| A viewer that can give nothing bids 19 | Kept. The rounding error had been the only way in for a relay that no ledger knew yet, whose bids count as 20. Without it, 2 of 5 real runs left 22 of 24 viewers beside an idle relay |
| A sole supplier shows a price that an urgent order could pay | Kept. The bid of 19 was half a cure: the relay's trial often ran out before it had all six lanes (5 of 12 real runs), and the origin then hid a price of 31 from a ceiling of 20. `product.slow_relay` went from failing about one run in four to none of 22 |

Phones at a lone origin of 13 Mbit/s, three first and the rest later; six seeds each. Shares of 5 s windows, whole / patchy, after the first step:

| Phones | Before | After |
| --- | --- | --- |
| 6 | 61 / 9.2% | 68 / 2.9% |
| 12 | 28 / 8.5% | 39 / 0.9% |
| 33 | 5 / 10.0% | 13 / 0.7% |

With 200 viewers and three seeds, that step left `overload`, `corners` and `homes` within noise, and `scarce` went from 74 to 76% whole.

## The price

In a lasting shortage a joiner that gives less than every watcher now waits until there is room. It used to get a turn at a watcher's cost. On `scarce`,
`start_p99_ms` went from 28 s to never.

## Two expected failures

At 36a0ddf1, which also has ladders and edges, `hard/seed-5718.toml` at 1,800 ms broke on none of 32 shuffles, against 7 before. `gang-third.toml` broke on 1 of 32, against 1 of 8,
which is too few runs to call it better. `make simulate` now requires both to hold at the default shuffle.

## Fresh seeds

At 36a0ddf1, `mixcast-lab sim scenarios/hd.toml --seed N` kept every promise on all ten seeds from 9001, which had no part in choosing a rule. `decode_p99_ms` was 478 to 579,
where the twelve seeds from 101 had averaged 1,175 before. No lane was without roots. Two seeds told 1.4% of joiners to retry, so their figures do not count.
Ten seeds are few: the old rate of one in six would pass them all 16% of the time. It has not been run with real processes.

Of 247 small events of the earlier sweep with the worst lines that it allows, one broke a promise. The earlier count was 13 of 800, and these are too few to show a change.

## Not solved

- A captive viewer is still never shed. One that has played and then loses lanes goes on ordering repairs for a broken picture.
- The ledger can still take the end of a crowd for a famine, if three joiners that are not captive starve. It could also require that under 70% of the audience has ever been fed. Not tried.
- Even in a calm mesh, about one honest giver in two seconds fails its trial at the origin. That was not traced.
- The offer's `isolated` flag is still sent, and no supplier reads it any more.
