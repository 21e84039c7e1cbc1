# What a relay buys

**Problem.** An audience on thin uplinks cannot carry the stream, whatever the protocol does.

`scenarios/relay.toml` has 300 viewers whose upload averages 0.7 of the stream, a quarter of them replaced in 30 s, and a server with
1 Gbit/s. **Simulated**, at c39010f, with `mixcast-lab sim scenarios/relay.toml --seed N` for seeds 1 to 3:

| The server is | on time | decode p99, ms | told to retry | promises |
| --- | --- | --- | --- | --- |
| absent | 2.5 to 4.0% | 6,000 (never) | 91 to 95% | broken |
| an ordinary viewer | 15 to 18% | 6,000 (never) | 84 to 87% | broken |
| a relay | 100% | 232 to 283 | 0 | all held |

An ordinary viewer serves about a dozen hosts, so nearly all of a gigabit lies idle. A relay is the same `Viewer`, but it is told its
uplink, has no limit of 20 neighbors, and is at home in every lane. No other figure of the project uses one.

**A wrong guess.** I thought that a relay could simply outbid everyone, and so need no set-up. That worked until bids were audited: a host
that bids high in all six lanes is just what a boaster looks like. Started in the middle of a starved event with real processes,
it had not restored playback after 24 s in 6 of 6 runs. So the organizer may name it to the origin (`--relay IP`), which believes it and serves it first.
All 24 viewers then played smoothly within 6 s, in 6 of 6 runs.

**Without a name.** The origin took a host's two highest bids on trust, and the relay's two highest were always for the two lanes that it
already had. Now a lane that others vouch for uses up none of that trust, so a relay earns its lanes two at a time. A boaster is vouched for in
none, and still gets two. One with an accomplice gains nothing new: it could always lower the bids of the lanes that it held.

`tests/product/relay_test.mjs` names no relay again. Before this change it timed out (one run); after it, it passed 11 of 11 in 16 to 18 s, on a shared machine.
**Simulated**, 400 viewers for 60 s without churn, seeds 1 to 3, before and after:

| Boasters | decode p99, ms | viewers that broke promise 3 |
| --- | --- | --- |
| 2% | 695, 853, 732 and 696, 794, 655 | none |
| 8% | 1,085, 1,598, 1,117 and 1,129, 1,754, 985 | 20, 104, 39 and 20, 172, 21 |

An unnamed relay that finds no witness in its first 2.5 s is not believed for two minutes.
