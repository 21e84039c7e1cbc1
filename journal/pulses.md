# Pulses, and more in hand during a crowd

All figures are simulated.

**Problem.** With [bridging's tighter playout](bridging.md#outside-shards), `flash.toml` with 40,000 viewers had 37% bad minutes, where it had had 4.5%.

**Cause.** Nearly all its stalls were of segments born at 35.0 s, when every root dies, just as a keyframe is born. No bridge helps when all lanes are gone.
With 2,000 viewers and 48 s it shows as well, in 150 s of CPU. The backups' orders reach the origin after 135 to 190 ms, and the lanes then take a second to catch up.
A viewer's peak goes from 350 to 560 ms. It played at 430, and a rise of over 100 ms is a glitch. The former aim gave it 505.

## The options

*Flash* is that smaller run: its bad minutes, on seed 2 (and seed 1). *Finals* has 500 viewers: its play p50, on seed 1. Runs of the finals that differ only in luck are about 8 ms apart.

| | Flash, % | Finals, ms |
| --- | --- | --- |
| Before, mean of two seeds | 56 | 383 |
| 2f768ab7, the same | 1.5 | |
| The former aim, the same | 0.4 | |
| The former aim while over 4% of its neighbors were joiners lately, the same | 34 | |
| **Pulses**, the same | 24 | 379 and 387 |
| Pulses, and the former aim for about 6 s after any joiner, the same | 1.6 | 444 |
| Pulses, and the former aim for 1.5 s after any joiner | 7.4 | 394 |
| Pulses, and a peak 100 ms higher for 1 s after any joiner, which it also offers | 0.2 | 417 |
| That for 0.25 s | 4.5 | 407 |
| That while joiners call less than 4 s apart | 0.4 | 394 |
| **Pulses, and 120 ms while they call less than 2.5 s apart** | **0.3** | **389** |

On the fresh seed 3, the flash went from 54% to 0.3%. It played 561 ms behind in the median on seed 2, and 1.6 s at p99, against about 520 ms and 1.3 s before.

**Pulses.** A root that has a backup sends its children and the origin something at every tick, and is suspect after 45 ms in place of 110. The finals' overhead rose by 0.1 to 0.2 points.
False alarms are rare: the finals had 9 successions for 8. The root says in `Standby` that it pulses, so it can stop when it is short of CPU or upload.

**A crowd.** Joiners call those who have room, so the median viewer meets only one in 2 s while the audience grows by a tenth each second. One call cannot tell that from the finals' churn, and two close together can.
Offering the higher peak then reaches the rest, since each follows its neighbors' upper quartile. It cannot feed on itself, since only a viewer's own peak is offered.

**This rule is partly luck.** A crowd does not cause the roots' deaths. It slows the recovery by only 30 to 40 ms, and here it also happens to come first.
If all roots die in a calm audience, only the pulses help. Sparing everyone that one stall would cost all viewers about 60 ms, always. We kept the delay.

## What did not shorten the recovery

700 viewers lose all their roots at a keyframe. Cells are the median viewer's latest segment (and the 90th percentile), in ms, on seeds 1 and 2.

| | Seed 1 | Seed 2 |
| --- | --- | --- |
| Before | 580 (679) | 531 (618) |
| Suspect after 65 ms | | 484 (597) |
| That, and no voluntary moves while all is late | | 487 (598) |
| That, and 150 ms more patience when four lanes are late | | 476 (616) |
| That, and a relay's backlog goes ahead of live packets | 471 (555) | |
| That, and no early repairs | 448 (514) | |
| **Suspect after 45 ms** | 452 (557) | 472 (567) |
| That, and no bridges when three lanes are late | 464 (566) | 497 (654) |
| That, and no bridges at all | 505 (797) | 517 (639) |

We had guessed that bridges and repairs only add load when all lanes are late. Bridges help even then, since the lanes return at different times.

**What stands in the way.** The backups' orders still reach the origin 95 to 155 ms after the crash. Two one-way trips, the 45 ms, the jitter's margin and half a tick make that up.
Only a backup that is fed all the time would remove it, and that doubles the origin's upload.

**Next.** Count false successions with real processes on a busy machine: the 45 ms are only simulated.
After a fault the crowd's 120 ms push a peak up the steep part of `safe_delay()`, which is the likely cause of that p99. Capping their sum at 450 ms was not tried.

At full size (`flash.toml` with 40,000 viewers, seed 8903, a6638df6, simulated), 0.08% of minutes were bad, where 37% had been. Every promise held, and the play p50 was 476 ms.
