# A gang that came first kept everyone else out

**How it showed.** 80 viewers at 80 addresses came first, and offered lanes only to each other. The 160 honest ones that followed never played (simulated).

**Cause.** A root was vouched for with a quarter of an equal share, however many starved. A place that fell free went back to the gang, whose members
each had a fresh trial and bid 130, while an honest caller's trial ran out as it waited.

**Fix.** The ledger notices a [famine](../../docs/spec/defenses.md#the-ledger). Two designs were tried. Viewers that broke promise 3, by seed, all simulated:

| Design | 20 and 40 honest | 80 and 160 | 80 and 480 |
| --- | --- | --- | --- |
| None, at 4699904 | 13, 9, 28 | 160, 160, 40 | 0, 33 |
| A failing lane's weakest root makes way, and for 10 s only viewers without a picture may order it | 3, 1, 39 | 32 | |
| Those who had the stream before are *insiders* for a minute, and make way in all lanes | 0, 0, 0, 0 | 1, 0, 1 | 1, 0 |
| **The same, but not in an outage, nor while a crowd is getting in** | 0, 0, 0 | 0 | |

In the first, viewers that had five lanes and repairs "played", so the gang kept the sixth, and after 10 s it won places back. The second, as first written, took an origin's restart
for a famine, and broke `hard/seed-488`.

On fresh seeds, 11 to 20 or 11 to 14, the runs that broke promise 3:

| The gang | Before | After | With a named relay of 20 or 100 Mbit/s |
| --- | --- | --- | --- |
| 20 first, then 40 honest | 9 of 10, for 146 viewers | 2 of 10, for 4 | |
| 20 or 30 after the honest, 60 in all | 0 of 8 | 0 of 8 | |
| 32 first, then 8 honest | 4 of 4, for 30 | 4 of 4, for 11 | 0 of 8 |
| 32 after 8 honest | 4 of 4, for 32 | 4 of 4, for 32 | 0 of 8 |

What is left is the same in both cases: the honest are too few for a famine. To the origin they look like liars who only claim to starve, and a lower bar would hand its places to those.

**Test.** `scenarios/own-delays/gang.toml`, which was expected to fail, `Gang.WithAThirdOfTheAddresses...`, `Accounts.AGangWithAThirdOfTheSites...` and `Accounts.NeitherAnOutageNorACrowd...`.

The 12 large stuffing tests with 300 viewers still pass. The 12 with 1,000 were not run.

**Found by.** An independent tester.

**Cost.** Two flags in a verdict. A lasting shortage of upload looks like a famine, so the origin changes its weaker roots once (not measured). What is left is expected to fail:
`scenarios/known/gang.toml` and `scenarios/own-delays/gang-third.toml`.
