# A shortage is shed

**Problem.** With upload at 1.1 times the stream, 5% of viewers' 5 s windows were whole and 95% patchy. Five lanes of six show no
picture, and the rules for *starving* joiners ([overload.md](overload.md)) only took turns at being broken.

All figures are simulated unless marked: `mixcast-lab sim scenarios/NAME.toml --seed N`, 1,000 viewers, each at its own delay.

| At adc20bd | Whole | Patchy |
| --- | --- | --- |
| `scarce`, seeds 1 to 3 | 80.8, 80.2, 84.0% | 0.4, 0.6, 0.3% |
| The same with three quarters of the upload (seed 1, shortly before) | 44.9% | 1.8% |
| `overload` (seed 1, shortly before): nothing missed after it | 51.4% | 2.5% |
| `scarce`, 150 **real processes** on 8 cores of an AMD EPYC VM, seed 1, c630381 | 79.6% | 0.4% |
| `scarce`, 5,000 viewers, seed 1, c630381 | 82.9% | 0.6% |

## Options

| Option | Verdict |
| --- | --- |
| Trackers compute a cut-off from the reported uplinks | Not built. It is open-loop, trusts every estimate and every lie, and cannot see that only open hosts are short. |
| Yield when few neighbors have room | Not built. Good neighbors are always full, so it would shed where nothing is wrong. |
| **Yield when one's own picture is broken and a lane is sold out** | Kept. Those who wait still relay one lane, so no upload is lost. |
| Come back when free normal places are seen in all lanes | 78.4% whole, but after `overload` a few waited 28 s, which broke promise 3 on both seeds. |
| ... or urgent places | 78.9%, and `overload` held. But a viewer that only looks knows too few hosts: under attack, early joiners waited over 15 s. |
| **Try again after a backoff, and search as a joiner does** | As many whole (500 viewers: 75 to 80% against 75 to 76%), and less code. |

## Wrong guesses

- **"A lane is urgent" is no sign of shortage.** Viewers with narrow downlinks were shed for their own queues, and `corners` went from
  66 missed segments to 8,701. Now some neighbor must offer the lane, and none have room.
- A viewer with few neighbors was taken to be behind a symmetric NAT. After an origin's restart everyone in a small audience was, and
  displaced the roots. The rule is gone, so with one tracker such a NAT goes unnoticed.

## NATs

A viewer behind a symmetric NAT bids enough to displace any leaf. On `corners` (one seed, while the rule above was still wrong) that took broken
promises from 50 to 33. `scenarios/hard/open/seed-3487.toml` still fails: it has one tracker, and its only open host is the origin.

With 100 viewers behind each address (`homes`, 500 viewers, three seeds) the median start took 1.9 to 2.1 s. Of three limits on a site, only the tracker's
mattered much: it offered 8 of them, so everyone called at the few open hosts. Offering those that are known to give did little (1.7 to 1.9 s), since in a
crowd nobody is yet. Offering 128, three in a batch, gave 1.2 s. Promise 3 still broke for 2, 11 and 2 viewers.

## Not solved

On `homes`, promise 3 broke for 8, 9 and 7 viewers, against 7, 3 and 4 one commit earlier. Those that we looked at had started late. A viewer that is
shed loses at least 1.5 s, which a short local shortage need not have cost it.

## Afterwards

The least patience rose from 1.5 to 2.5 s; at 3 s the finals' p99.9 was 12 ms lower. The audit then found viewers shed while the *encoder* was silent:
their lanes had lapsed, and the origin's were sold out. Forgetting the pressure when the stream is out of reach was not enough, since neighbors
still held old segments. A shortage now counts only while new segments reach us or a neighbor (c42f9e0).
