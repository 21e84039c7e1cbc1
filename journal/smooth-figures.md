# Promise 3 on fresh seeds

All is simulated, and ran before the last change to the mesh (a viewer yields to a short buffer sooner). All but the sweeps also ran before a server began to part with hosts that only repair.

| Goal | Run | Result |
| --- | --- | --- |
| 4,000 random events | 250 with up to 60 viewers, from seed 930000001 | None broke. That is too few to tell from the earlier 2 in 2,000 |
| 1,000 at `--delay-ms 3000` | 150 such, from seed 940000001 | None broke |
| `finals`, 1,000 viewers | Seeds 36101 to 36103 | Every promise held. Decode p99 306 to 311 ms |
| `homes`, 1,000 viewers | The same | Every promise held. Up to 0.3% were told to retry |
| `browsers`, 1,000 viewers | Seed 36102 only | Every promise held, but 30% were told to retry, so its figures do not count |
| The three with 20,000 | Not run | |
| A restart while lines hiccup and clocks are slow, 120 viewers at 5,500 ms | Seeds 35101 to 35200 | Every promise held. Too many were told to retry for the figures to count |

**Out of reach.** No broken promise in 4,000 events: a downlink of under twice the stream has too little left to fetch what a hiccup or a cut has cost
([narrow downlinks](narrow-downlinks.md)). All stories on 20 reshuffles: [the slow crowd](bugs/stories-passed-by-luck.md) fails on 6% of them,
and [the alarm](bugs/alarm-stands-still.md) on up to 2%.

**Tried in vain.** Not to take loss for a short buffer of our own while two neighbors say that their downlinks are full. On 60 fresh shuffles of `scenarios/known/narrow-downlinks.toml`,
13 runs broke instead of 17, for 67 viewers instead of 73. That is within the noise, and two liars could have used it, so it was left out.
