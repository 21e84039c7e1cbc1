# Measurements with real processes

Every run of these series, in the order made, bad ones included. None was repeated to get a better figure. Earlier
runs, made while fitting 1,000 viewers on one machine, are in [cpu.md](cpu.md).

```
make && build/bin/mixcast-lab run scenarios/NAME.toml --seed N [--delay-ms D] --out DIR
```

Each series had a fresh 32-core AMD EPYC VM with Debian 12 that ran nothing else, though its host had other tenants.
**Idle** is the lowest and **steal** the highest share of the CPU in any 10 s, from `/proc/stat`. Times are in ms.
**Missed** counts segments not played on time. **Safe** is `safe_delay_ms`. **CPU** is a viewer's mean share of one core.

## 1. Choosing the baseline

The two commits alternately, at a delay of 1,500.

| commit | scenario, seed | promises | decode p50 / p99 | safe | missed | start p50 / p99 | redundant | overhead | neighbors | CPU | idle | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 87400b2 | quick 1 | held | 181 / 459 | 829 | 0 | 2,545 / 4,033 | 2.00% | 14.9% | 20 | 1.97% | 92% | 0% |
| 87400b2 | finals 1 | **smooth: 935** | 295 / 6,000 | 6,000 | 221,098 | 2,003 / 10,432 | 4.37% | 23.8% | 21 | 1.98% | 7% | 23.9% |
| c39010f | quick 1 | held | 190 / 415 | 669 | 0 | 2,157 / 3,555 | 1.48% | 13.0% | 20 | 1.70% | 93% | 0% |
| c39010f | finals 1 | held | 223 / 392 | 1,233 | 0 | 1,947 / 3,683 | 1.51% | 12.4% | 20 | 1.91% | 23% | 9.2% |
| 87400b2 | quick 2 | held | 191 / 555 | 1,177 | 5 | 2,545 / 4,112 | 1.96% | 14.9% | 20 | 1.80% | 93% | 0% |
| 87400b2 | finals 2 | held | 237 / 434 | 989 | 1 | 1,962 / 3,797 | 2.05% | 13.4% | 20 | 2.01% | 18% | 18.9% |
| c39010f | quick 2 | held | 184 / 426 | 868 | 0 | 2,184 / 3,783 | 1.39% | 13.1% | 20 | 1.79% | 93% | 0% |
| c39010f | finals 2 | held | 224 / 407 | 1,065 | 11 | 1,930 / 3,461 | 1.56% | 12.4% | 20 | 1.96% | 22% | 1.7% |
| 87400b2 | quick 3 | held | 172 / 504 | 973 | 0 | 2,194 / 3,792 | 1.89% | 14.4% | 20 | 1.70% | 93% | 0% |
| 87400b2 | finals 3 | held | 228 / 439 | 1,093 | 0 | 1,943 / 3,827 | 2.03% | 13.3% | 20 | 2.09% | 17% | 1.0% |
| c39010f | quick 3 | held | 175 / 374 | 767 | 0 | 2,117 / 3,943 | 1.26% | 12.7% | 20 | 1.52% | 94% | 0% |
| c39010f | finals 3 | held | 223 / 416 | 719 | 4 | 1,934 / 3,591 | 1.54% | 12.4% | 20 | 1.94% | 23% | 1.0% |

- In the broken run, the p99 of each second reached 6,000 at 110 s, as the last crowd finished arriving, and stayed there
  for 25 s. The lab warned that the machine was a limit: packets 11 ms late, and 1.04 ms of waiting for a core.
- In every other `finals` run the slowest seconds are the first five, as the audience pours in: a p99 of 1,150 to 1,710.

## 2. The other scenarios, at f305ed2

Seed 1, at a delay of 1,800 unless noted.

| scenario | promises | decode p50 / p99 | safe | missed | start p50 / p99 | redundant | overhead | neighbors | CPU | idle | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| flash | held | 243 / 650 | 1,182 | 0 | 1,990 / 3,542 | 2.42% | 13.0% | 19 | 2.03% | 18% | 0.6% |
| uneven | held | 233 / 476 | 1,047 | 0 | 2,529 / 4,007 | 2.22% | 13.4% | 19 | 2.06% | 21% | 0.3% |
| outage | held | 246 / 830 | 1,217 | 9 | 1,993 / 6,813 | 2.98% | 14.2% | 19 | 1.91% | 15% | 0.5% |
| overload | held | 229 / 385 | 1,042 | 0 | 2,040 / 10,699 | 2.69% | 34.3% | 20 | 2.08% | 9% | 0.1% |
| hostile | held | 286 / 772 | 1,253 | 25 | 2,204 / 5,751 | 2.56% | 19.8% | 19 | 2.37% | 7% | 0.1% |
| hostile, delay 4,000 | **smooth: 1,022** | 6,000 / 6,000 | 6,000 | 844,202 | 60,000 / 60,000 | 32.9% | 1,327% | 20 | 2.65% | 0% | 0.2% |

- `hostile.toml` at a delay of 4,000 **collapsed** while the audience was arriving, and never recovered: 20% on time, and 59%
  of joiners told to retry. The machine had no idle time once they were in, and a viewer waited 5 ms for a core. The
  cause was in the protocol: simulated, the same commit and seed collapse too (1,032 violations). No other promise broke.
- No honest viewer was banned in either `hostile` run.
- The decode ages of `overload` leave out the overload itself, which the contract excuses.

## 3. The baseline against 86deebf

`finals.toml`, alternately, each at its default delay: 1,500 for c39010f and 1,800 for 86deebf.

| commit | seed | promises | decode p50 / p99 | safe | missed | start p50 / p99 | redundant | overhead | neighbors | CPU | idle | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c39010f | 1 | held | 254 / 539 | 887 | 11 | 1,958 / 3,461 | 1.86% | 13.0% | 20 | 2.08% | 11% | 12.0% |
| 86deebf | 1 | held | 246 / 426 | 1,286 | 0 | 1,956 / 3,481 | 1.96% | 13.0% | 19 | 2.15% | 11% | 5.0% |
| c39010f | 2 | held | 232 / 412 | 1,127 | 0 | 1,936 / 3,387 | 1.61% | 12.5% | 20 | 2.07% | 17% | 4.3% |
| 86deebf | 2 | held | 242 / 412 | 1,203 | 0 | 1,942 / 3,622 | 1.96% | 13.0% | 20 | 2.13% | 14% | 3.4% |
| c39010f | 3 | held | 229 / 410 | 1,022 | 0 | 1,941 / 3,556 | 1.56% | 12.5% | 20 | 2.12% | 14% | 0.6% |
| 86deebf | 3 | held | 241 / 413 | 1,108 | 0 | 1,939 / 3,457 | 1.93% | 12.9% | 19 | 2.09% | 15% | 0.1% |

**There is no gain in decode age over the baseline.** Its 539 came with a warning that the machine was a limit. The work
between the two went into surviving faults, and cost about 10 ms at the median and 0.4 points of overhead. The baseline
took more CPU on this VM than on the first, so machines differ by more than these commits do.

## 4. The last fixes, d3d5f59

At a delay of 1,800 unless noted.

| scenario, seed | promises | decode p50 / p99 | safe | missed | start p50 / p99 | redundant | overhead | neighbors | CPU | idle | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| hostile 1, delay 4,000 | **smooth: 1,062** | 6,000 / 6,000 | 6,000 | 1,676,693 | 5,569 / 60,000 | 14.6% | 287% | 20 | 2.59% | 2% | 3.6% |
| hostile 1 | held | 278 / 549 | 1,190 | 48 | 2,223 / 5,680 | 2.08% | 19.0% | 19 | 2.34% | 7% | 2.8% |
| finals 1 | held | 228 / 390 | 1,088 | 1 | 1,948 / 3,570 | 1.90% | 12.9% | 19 | 1.96% | 22% | 0.7% |
| finals 2 | held | 233 / **400** | 1,384 | 0 | 1,946 / 3,671 | 1.96% | 13.0% | 19 | 1.95% | 22% | 0.1% |
| finals 3 | held | 232 / 399 | 1,270 | 0 | 1,942 / 3,327 | 1.91% | 12.9% | 19 | 1.96% | 22% | 0.2% |
| finals 1, delay 680 | held | 229 / 379 | 621 | 9 | 1,279 / 2,750 | 1.76% | 12.5% | 19 | 1.96% | 22% | 0.1% |

- On `finals`, the worst `uplink_queue_p95_ms` was 8.2, `schedule_p99_us` 479, `viewer_rss_mb` 7.3 and `origin_share` 0.49%.
  These runs did not alternate with the baseline, so 400 against its 416 is no evidence of a gain.
- The delay of 680 is series 3's worst p99 plus about 250. It played 99.9997% on time.
- **`hostile.toml` at a delay of 4,000 still collapses with real processes**, from about 20 s on: 30% on time. The machine was
  saturated (a viewer waited 4.8 ms for a core), and simulated at 86deebf the same seed holds (p99 1,128). So a shortage of
  CPU is the likely trigger, but we have not shown that. The mesh did not recover by itself.
- No honest viewer was banned. In both `hostile` runs the lab warned of one or two hosts that outlived the event.

## 5. Cheaper seals and links

Three VMs, divided by blank rows. The starred commits are as they were before a rebase.

| commit | scenario, seed | promises | decode p50 / p99 | safe | missed | start p99 | overhead | neighbors | CPU | idle | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b56abfd | finals 1 | held | 234 / 407 | 1,085 | | 3,534 | 12.9% | 19 | 1.99% | 18% | 12% |
| cb50b2c* | finals 1 | held | 226 / 395 | 1,138 | | 3,266 | 12.9% | 19 | 2.01% | 19% | 1% |
| cb50b2c* | hostile 1, delay 4,000 | held | 268 / 549 | 2,274 | | 8,474 | 22.1% | 19 | 2.22% | 10% | 0% |
| cb50b2c* | hostile 2, delay 4,000, 45 s, on 24 cores | held | 312 / 862 | 1,976 | | 7,191 | 24.6% | 19 | 1.85% | | 0% |
| | | | | | | | | | | | |
| 431b029* | finals 1, linked at a fixed address | held | 229 / 390 | 1,209 | | 3,550 | 12.9% | 19 | 1.84% | 24% | 3% |
| 431b029* | finals 1 | held | 228 / 398 | 1,330 | | 3,058 | 12.9% | 19 | 1.90% | 23% | 3% |
| | | | | | | | | | | | |
| 9c941e5 | hostile 1, delay 4,000 | held | 250 / 551 | 2,590 | 28 | 8,266 | 21.3% | 19 | 2.18% | 12% | 0.3% |
| 9c941e5 | hostile 1 | held | 249 / 506 | 1,225 | 25 | 5,967 | 20.2% | 19 | 2.17% | 12% | 0.2% |
| 9c941e5 | hostile 2, delay 4,000 | held | 255 / 556 | 2,326 | 43 | 6,932 | 21.1% | 19 | 2.12% | 13% | 12.1% |
| 9c941e5 | hostile 2 | held | 254 / 517 | 1,199 | 66 | 5,551 | 20.2% | 19 | 2.11% | 12% | 4.9% |
| 9c941e5 | hostile 3, delay 4,000 | held | 251 / 538 | 1,654 | 21 | 6,708 | 20.5% | 19 | 2.11% | 14% | 0.1% |
| 9c941e5 | hostile 3 | held | 241 / 493 | 1,395 | 40 | 4,713 | 19.5% | 20 | 2.13% | 14% | 0.0% |

No honest viewer was banned, and at most 0.2% of joiners were told to retry. In `hostile`, a viewer still takes more than 2% of a core,
`viewer_rss_mb` is 15 to 19, and most runs warned of one to four hosts that outlived the event. Series 9 looks into the last two.

## 6. The baseline against 3f75ca2

`finals.toml`, alternately, each at its default delay: 1,500 for c39010f and 1,800 for 3f75ca2.

| commit | seed | promises | decode p50 / p99 | safe | missed | start p50 / p99 | redundant | overhead | neighbors | CPU | idle | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c39010f | 1 | held | 216 / 386 | 963 | 0 | 1,939 / 3,433 | 1.47% | 12.3% | 20 | 1.95% | 22% | 0.3% |
| 3f75ca2 | 1 | held | 218 / 381 | 1,256 | 0 | 1,928 / 2,976 | 1.48% | 12.4% | 19 | 1.85% | 25% | 0.1% |
| c39010f | 2 | held | 224 / 404 | 1,030 | 3 | 1,933 / 3,402 | 1.55% | 12.4% | 20 | 1.90% | 25% | 0.1% |
| 3f75ca2 | 2 | held | 219 / 385 | 1,209 | 0 | 1,916 / 3,177 | 1.52% | 12.4% | 19 | 1.86% | 25% | 0.1% |
| c39010f | 3 | held | 222 / 405 | 861 | 0 | 1,942 / 3,565 | 1.56% | 12.4% | 20 | 1.92% | 24% | 0.2% |
| 3f75ca2 | 3 | held | 218 / **390** | 1,162 | 0 | 1,914 / 2,807 | 1.49% | 12.3% | 19 | 1.89% | 22% | 0.1% |

- The p99 is lower on every seed, but the gain at the median run, 19 ms, is no larger than the baseline's own range. The start's
  p99 is clearly better, and `safe_delay_ms` clearly **worse**.
- At worst for 3f75ca2: 0.14% told to retry, `uplink_queue_p95_ms` 8.2, `schedule_p99_us` 469, `viewer_rss_mb` 7.6 (the baseline: 7.2),
  `origin_share` 0.48%.
- `build/bench/origin_bench`, three runs: 985 Mbit/s to 2,200 receivers on 0.70, 0.69 and 0.71 cores, in at most 17 MB; packet age p99 87, 88 and 87.
- `build/bench/tracker_bench`, three runs: 200,000 joiners at 20,000 a second were all introduced, with a p99 of 1.0 each time, in at most 56 MiB.
  At 40,000 a second all 160,000 were answered (p99 1.8, 1.7 and 2.0), and 28% were told to retry.

## 7. Attack, outage and overload: b56abfd against 3f75ca2

The commits alternated on one VM, seed by seed; the rows are sorted here. The delay is 1,800 unless noted. **Every promise held in every run.**

| scenario, seed | commit | decode p50 / p99 | safe | missed | start p50 / p99 | told to retry | redundant | overhead | CPU | idle | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| hostile 1, delay 4,000 | b56abfd | 290 / 632 | 2,424 | 6 | 4,481 / 8,001 | 0.18% | 2.02% | 20.2% | 2.34% | 6% | 1.1% |
| | 3f75ca2 | 260 / 556 | 2,492 | 28 | 4,503 / 7,739 | 0% | 1.75% | 21.3% | 2.18% | 11% | 3.2% |
| hostile 2, delay 4,000 | b56abfd | 257 / 554 | 1,864 | 9 | 4,410 / 7,928 | 0.09% | 2.15% | 20.3% | 2.31% | 7% | 0.2% |
| | 3f75ca2 | 243 / 532 | 2,182 | 46 | 4,412 / 6,914 | 0% | 1.72% | 21.1% | 2.13% | 14% | 0.1% |
| hostile 3, delay 4,000 | b56abfd | 263 / 538 | 2,125 | 1 | 4,293 / 6,923 | 0% | 2.26% | 19.7% | 2.31% | 9% | 0.1% |
| | 3f75ca2 | 243 / 520 | 2,053 | 22 | 4,325 / 6,553 | 0% | 1.74% | 20.4% | 2.12% | 14% | 0.0% |
| outage 1 | b56abfd | 232 / 539 | 1,074 | 0 | 1,999 / 6,616 | 1.83% | 2.32% | 13.2% | 1.89% | 18% | 1.1% |
| | 3f75ca2 | 223 / **744** | 1,260 | 0 | 1,975 / 6,609 | 1.75% | 2.53% | 13.6% | 1.83% | 15% | 2.0% |
| outage 2 | b56abfd | 229 / 435 | 1,088 | 0 | 1,993 / 6,619 | 1.58% | 2.16% | 12.9% | 1.84% | 22% | 0.1% |
| | 3f75ca2 | 226 / **743** | 1,173 | 0 | 1,972 / 6,602 | 1.58% | 2.34% | 13.3% | 1.79% | 20% | 0.7% |
| outage 3 | b56abfd | 234 / 470 | 1,257 | 0 | 1,966 / 6,604 | 1.83% | 2.25% | 13.0% | 1.83% | 21% | 0.1% |
| | 3f75ca2 | 223 / **598** | 1,201 | 0 | 1,952 / 6,605 | 1.67% | 2.19% | 12.9% | 1.79% | 22% | 0.1% |
| overload 1 | b56abfd | 223 / 379 | 1,051 | 0 | 2,048 / 10,146 | 8.89% | 2.25% | 32.3% | 2.07% | 8% | 2.4% |
| | 3f75ca2 | 214 / 372 | 1,012 | 0 | 2,016 / 10,808 | 8.79% | 2.16% | 29.4% | 1.99% | 12% | 0.1% |
| overload 2 | b56abfd | 226 / 387 | 1,072 | 0 | 2,050 / 9,924 | 8.69% | 2.33% | 32.1% | 2.04% | 10% | 0.1% |
| | 3f75ca2 | 220 / 383 | 1,170 | 0 | 2,012 / 10,803 | 8.99% | 2.19% | 29.8% | 1.97% | 10% | 0.2% |
| overload 3 | b56abfd | 226 / 377 | 892 | 0 | 2,026 / 10,044 | 8.89% | 2.24% | 32.6% | 2.05% | 12% | 0.4% |
| | 3f75ca2 | 215 / 369 | 1,005 | 0 | 1,993 / 10,706 | 8.89% | 2.16% | 29.6% | 2.00% | 10% | 0.1% |
| hostile 1 | 3f75ca2 | 244 / 503 | 1,086 | 32 | 2,362 / 6,531 | 0% | 1.69% | 20.2% | 2.14% | 14% | 0.1% |
| hostile 2 | 3f75ca2 | 251 / 514 | 1,276 | 62 | 2,305 / 5,081 | 0% | 1.75% | 20.1% | 2.15% | 12% | 1.3% |
| hostile 3 | 3f75ca2 | 252 / 504 | 1,232 | 39 | 2,213 / 4,582 | 0% | 1.71% | 19.6% | 2.15% | 13% | 0.7% |

- **Worse at 3f75ca2:** the p99 of `outage`, by 130 to 310; the segments missed in `hostile` at 4,000; and the start's p99 in `overload`.
- **Better:** 0.15 to 0.2 points of CPU in `hostile`, and 2 to 3 points of overhead in `overload`.
- b56abfd did not collapse at a delay of 4,000 either, so these runs do not show that the later work is what cured series 4's collapse.
- In every run `neighbors_max` was 19 and no honest viewer was banned. The worst stretch was 99.86% on time. In `hostile`,
  `viewer_rss_mb` was 17 to 19, and five runs of nine warned of hosts that outlived the event.

## 8. The baseline against 554a08f

`finals.toml`, alternately, at delays of 1,500 and 1,800. **The series was run twice**, on two VMs, because other tenants slowed
the first: in the starred runs the lab warned that packets were 6 to 7.5 ms late. Both count. Every promise held in every run.

| commit | seed | decode p50 / p99 | safe | missed | start p50 / p99 | told to retry | redundant | overhead | CPU | idle | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c39010f | 1 | 229 / 1,013 | 1,484 | 286 | 1,950 / 3,614 | 0% | 2.28% | 13.6% | 1.90% | 13% | 7.7% |
| 554a08f | 1* | 226 / 412 | 1,289 | 0 | 1,925 / 2,842 | 0% | 1.49% | 12.4% | 1.76% | 24% | 18.2% |
| c39010f | 2* | 240 / 411 | 966 | 0 | 1,942 / 3,475 | 0.14% | 1.62% | 12.6% | 1.79% | 22% | 18.7% |
| 554a08f | 2* | 237 / 423 | 1,252 | 0 | 1,948 / 3,330 | 0.07% | 1.50% | 12.4% | 1.72% | 24% | 21.8% |
| c39010f | 3* | 239 / 418 | 766 | 0 | 1,944 / 3,393 | 0.07% | 1.60% | 12.6% | 1.83% | 19% | 19.4% |
| 554a08f | 3* | 240 / **435** | 1,284 | 0 | 1,937 / 2,852 | 0.14% | 1.52% | 12.5% | 1.69% | 24% | 23.6% |
| | | | | | | | | | | | |
| c39010f | 1 | 226 / 385 | 863 | 1 | 1,949 / 3,485 | 0% | 1.50% | 12.4% | 1.89% | 22% | 13.5% |
| 554a08f | 1 | 212 / 384 | 1,342 | 0 | 1,938 / 3,038 | 0% | 1.48% | 12.4% | 1.89% | 23% | 7.5% |
| c39010f | 2 | 226 / 430 | 1,143 | 14 | 1,939 / 3,482 | 0.14% | 1.61% | 12.5% | 1.92% | 22% | 5.7% |
| 554a08f | 2 | 215 / 392 | 1,322 | 0 | 1,944 / 3,237 | 0.07% | 1.51% | 12.4% | 1.87% | 25% | 0.2% |
| c39010f | 3 | 225 / 424 | 800 | 0 | 1,940 / 3,473 | 0.14% | 1.57% | 12.5% | 1.93% | 24% | 1.1% |
| 554a08f | 3 | 214 / **399** | 1,151 | 0 | 1,921 / 2,758 | 0.07% | 1.51% | 12.4% | 1.90% | 25% | 0.2% |

- **No gain in the p99 is shown:** in both series the median run lies inside the baseline's range, and whichever commit had less
  steal had the lower p99 in five pairs of six. The start's p99 is better in all six, and `safe_delay_ms` **worse** in five.
- At worst for 554a08f: 19 neighbors (the baseline: 20), `origin_share` 0.47% (0.48%), `viewer_rss_mb` 7.6 (7.2),
  `uplink_queue_p95_ms` 9.6, and `schedule_p99_us` 1,167 on the first VM and 495 on the second.

## 9. The other scenarios and the servers, at 554a08f

Two more VMs, at a delay of 1,800. The first alternated with 3f75ca2. In the starred runs the lab warned that the machine was a limit.

| scenario, seed | commit | promises | decode p50 / p99 | safe | missed | start p50 / p99 | told to retry | overhead | CPU | idle | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| hostile 1* | 3f75ca2 | **smooth: 814, stall: 1** | 452 / 6,000 | 6,000 | 289,044 | 3,124 / 26,715 | 10.7% | 38.0% | 1.96% | 10% | 32.9% |
| hostile 1* | 554a08f | held | 335 / 683 | 1,161 | 52 | 2,412 / 5,383 | 0% | 19.7% | 1.98% | 13% | 16.7% |
| outage 1* | 3f75ca2 | held | 290 / 1,260 | 1,494 | 7 | 1,964 / 7,818 | 1.75% | 14.2% | 1.64% | 16% | 25.6% |
| outage 1 | 554a08f | held | 217 / 784 | 1,077 | 0 | 1,993 / 6,618 | 1.83% | 13.2% | 1.78% | 22% | 0.5% |
| overload 1 | 3f75ca2 | held | 216 / 377 | 969 | 0 | 2,025 / 10,598 | 8.79% | 29.7% | 2.01% | 10% | 1.1% |
| overload 1 | 554a08f | held | 217 / 378 | 959 | 0 | 2,022 / 8,718 | 8.69% | 28.5% | 2.02% | 8% | 2.6% |
| | | | | | | | | | | | |
| flash 1 | 554a08f | held | 221 / 493 | 1,178 | 0 | 1,963 / 3,130 | 0% | 11.8% | 1.93% | 26% | 0.3% |
| uneven 1 | 554a08f | held | 200 / 439 | 1,329 | 0 | 2,502 / 3,862 | 0.09% | 12.2% | 1.96% | 25% | 0.8% |
| hostile 2 | 554a08f | held | 248 / 514 | 1,229 | 52 | 2,336 / 4,737 | 0% | 20.2% | 2.14% | 13% | 0.2% |
| hostile 3 | 554a08f | held | 250 / 523 | 1,111 | 21 | 2,223 / 4,358 | 0% | 19.7% | 2.16% | 14% | 0.1% |

- In the broken run packets were 49 ms late (p99), against 9 in the next. 554a08f met no such machine, so this is no evidence
  that it would have held. No honest viewer was banned, and `neighbors_max` was 19, or 20 in `overload`.
- **The host that outlives the event** on seed 1, number 982, is a returning polluter, which starts afresh every 13 s. By that count
  its last life begins after the end, too late to wind up within the lab's 4 s. On seed 2 the last process left was another,
  hearing only from the trackers; it exited in time. No honest viewer lingered.
- **The 19 MB of `hostile`** are the attackers', who run inside `mixcast-lab`. At the end, the largest honest viewer held 8.3 MB.
- `build/bench/origin_bench`, three runs: **960 Mbit/s**, just short of 1 Gbit/s, to 2,200 receivers on 0.74, 0.72 and 0.81 cores, in 16 MB;
  packet age p99 76, 74 and 77. The benchmark fixes the number of receivers, not the rate. With 2,340 (e912417), three more runs gave
  1,015 to 1,017 Mbit/s on 0.74 to 0.77 cores.
- `build/bench/tracker_bench`, three runs: 200,000 joiners at 20,000 a second were all introduced, with a p99 of 1.2, 1.1 and 1.0, in 56 MiB.
  At 40,000 a second all 160,000 were answered (p99 4.3, 2.7 and 3.7), and 28% were told to retry, after 0.5 to 5 s.

## 10. The final code, ced8d94

Two VMs, divided by a blank row. It alternated with the baseline (at a delay of 1,500) on the first, and with 554a08f on the second.
**Every promise held in every run**, and the lab never warned that the machine was a limit.

| scenario, seed | commit | decode p50 / p99 | safe | missed | start p50 / p99 | told to retry | redundant | overhead | CPU | idle | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| finals 1 | c39010f | 224 / 399 | 1,174 | 16 | 1,934 / 3,369 | 0% | 1.55% | 12.4% | 1.93% | 21% | 14.7% |
| | ced8d94 | 214 / 391 | 1,414 | 0 | 1,937 / 3,028 | 0% | 1.51% | 12.4% | 1.90% | 23% | 10.9% |
| finals 2 | c39010f | 227 / 437 | 1,247 | 11 | 1,935 / 3,763 | 0.14% | 1.63% | 12.6% | 1.96% | 22% | 1.2% |
| | ced8d94 | 218 / **393** | 1,125 | 0 | 1,945 / 3,241 | 0.14% | 1.55% | 12.5% | 1.89% | 23% | 0.5% |
| finals 3 | c39010f | 225 / 410 | 764 | 0 | 1,940 / 3,632 | 0.14% | 1.56% | 12.5% | 1.93% | 23% | 4.5% |
| | ced8d94 | 216 / 387 | 1,394 | 0 | 1,925 / 2,816 | 0.07% | 1.47% | 12.3% | 1.89% | 23% | 9.0% |
| | | | | | | | | | | | |
| hostile 1 | 554a08f | 252 / 529 | 1,192 | 45 | 2,331 / 5,140 | 0% | 1.73% | 20.2% | 2.19% | 12% | 1.0% |
| | ced8d94 | 250 / 520 | 1,171 | 34 | 2,366 / 5,742 | 0% | 1.72% | 20.3% | 2.19% | 13% | 0.1% |
| outage 1 | 554a08f | 222 / 911 | 1,246 | 0 | 1,972 / 6,612 | 1.83% | 2.73% | 13.8% | 1.81% | 17% | 0.1% |
| | ced8d94 | 216 / 761 | 1,151 | 0 | 1,982 / 6,605 | 1.75% | 2.57% | 13.5% | 1.81% | 20% | 0.2% |
| overload 1 | 554a08f | 216 / 381 | 1,029 | 0 | 2,030 / 8,170 | 8.89% | 2.19% | 28.2% | 2.04% | 9% | 0.3% |
| | ced8d94 | 213 / 375 | 926 | 0 | 2,031 / 8,194 | 8.79% | 2.16% | 28.3% | 2.03% | 9% | 0.5% |

- Against the baseline, the p99 is lower on every seed, but the gain at the median run, 19 ms, is half the baseline's own range.
  The p50 and the start's p99 are better on all three. **Worse:** `safe_delay_ms` on two, and on all three the p99.9 (780 to 814, against
  559 to 617) and the p99 of viewers that are joining (891 to 920, against 571 to 628).
- At worst for ced8d94 on `finals`: 19 neighbors (the baseline: 20), `origin_share` 0.47% (0.48%), `viewer_rss_mb` 7.6 (7.2),
  `uplink_queue_p95_ms` 8.2 and `schedule_p99_us` 497.
- Against 554a08f, the start's p99 in `hostile` is **worse** by 600, and the p99 of `outage` better by 150. One pair shows neither:
  in series 9, 554a08f itself gave 5,383 and 784. No honest viewer was banned, and host 982 outlived both `hostile` runs.
- `build/bench/origin_bench`, three runs: 1,017 to 1,018 Mbit/s on 1.10, 0.79 and 0.74 cores. Keeping a count of the origin's silent places, instead of
  counting them for each status, gave 1.06, 0.76 and 0.77 alternately, and was not kept. A VM that was also simulating gave 935 to 1,014 Mbit/s on 1.2 to 1.4 cores.

## 11. The redesigned core

**1,000 real processes** on an otherwise idle 32-core EPYC VM: `mixcast-lab run scenarios/NAME.toml --seed N`, seeds 1, 2 and 3, old and new in turn.
New is b4d4234 with own delays. Old is 0e5c83c's mesh under the new lab, at 1,800 ms. Three small fixes to the mesh and the archive came after b4d4234.

| | finals, old | finals, new | homes, new |
| --- | --- | --- | --- |
| Broken promises | 4: 0, 1, 1 (its new sentence) | none | **3: 1, 2, 2** |
| `decode_p99_ms` | 371, 367, 383 | 367, 379, 371 | 894, 863, 853 |
| `decode_all_p99_ms` | 385, 379, 395 | 389, 404, 393 | 948, 927, 923 |
| `decode_p50_ms` | 215, 217, 217 | 216, 218, 221 | 345, 360, 353 |
| `decode_p999_ms` | 503, 449, 486 | 457, 486, 452 | 1,306, 1,318, 1,241 |
| `play_p50_ms` | 1,812 | 581, 602, 596 | 1,192, 1,155, 1,131 |
| `play_p99_ms` | 1,823 | 824, 794, 759 | 2,110, 2,105, 2,069 |
| `clean_share`, % | 100 | 97.6, 99.4, 99.9 | 82.5, 84.9, 85.2 |
| `frozen_share`, % | 0 | 0.004, 0.002, 0 | 0.11, 0.09, 0.08 |
| `start_p50_ms` | 1,950, 1,946, 1,945 | 702, 716, 664 | 1,196, 1,197, 1,175 |
| `start_p99_ms` | 3,235, 3,117, 2,982 | 2,335, 2,217, 1,826 | 4,536, 5,466, 4,511 |
| `backlog_p99_ms` | 0 | 304, 310, 302 | 559, 512, 521 |
| Told to retry, % | 0, 0.1, 0.1 | 0, 0.1, 0.1 | 1.8, 4.2, 2.0 |
| `overhead`, % | 12.4 | 12.2, 12.2, 12.1 | 18.0, 18.0, 17.9 |
| `origin_share`, % | 0.47, 0.46, 0.46 | 0.51, 0.51, 0.50 | 0.50, 0.51, 0.50 |
| `neighbors_max` | 19, 21, 19 | 19 | **22**, 19, 19 |
| CPU, % of a core | 1.89, 1.86, 1.86 | 2.02, 2.00, 2.00 | 2.11, 2.12, 2.11 |
| Memory, MB | 7.8 | 12.1, 12.0, 12.0 | 12.4, 12.5, 12.5 |

**The p99 of the finals did not move.** The gain is in when viewers play and start, and it cost 7% more CPU and 4 MB. The figures of homes do not count.

**Simulated** on 8-core VMs at b4d4234: `mixcast-lab sim scenarios/NAME.toml --seed N [--delay-ms D]`, at each file's own size. The worst of seeds 1 to 3, in ms.
"Old" is 0e5c83c's mesh under today's lab. No other promise than 3 broke for the new code.

| Scenario, delay | Viewers that broke promise 3 | `decode_p99_ms` (with backlog) | `play_p50_ms` | Start p50 / p99 | Overhead | Told to retry |
| --- | --- | --- | --- | --- | --- | --- |
| finals, 1,800, old | 0, 0, 0 | 367 (381) | 1,814 | 1,940 / 3,160 | 13.8% | 0.1% |
| finals, 1,800 | 0, 0, 0 | 363 (385) | 1,804 | 666 / 1,985 | 12.9% | 0.1% |
| finals, own | 0, 0, 0 | 359 (383) | 568 | 659 / 2,052 | 12.3% | 0.1% |
| homes, 3,000, old | 5, 2, 3 | 1,006 (1,024) | 3,013 | 3,920 / 8,880 | 27.1% | 0.8% |
| homes, 3,000 | **1**, 0, 0 | 857 (908) | 3,001 | 1,148 / 4,930 | 19.5% | 3.4% |
| homes, 5,500 | **1**, 0, 0 | 860 (925) | 5,500 | 1,154 / 5,105 | 20.2% | 3.4% |
| homes, own | **1**, 0, **2** | 858 (920) | 1,146 | 1,145 / 4,850 | 19.1% | 3.6% |
| jitter, 3,000 | 0, 0, 0 | 961 (986) | 3,004 | 2,789 / 8,364 | 19.3% | 36% |
| jitter, 5,500 | 0, 0, 0 | 950 (971) | 5,303 | 2,780 / 7,865 | 19.4% | 33% |
| jitter, own | 0, 0, 0 | 974 (999) | 1,290 | 2,543 / 8,032 | 19.2% | 33% |
| corners, 3,000 | 0, **1**, 0 | 725 (745) | 3,003 | 4,355 / 10,136 | 17.6% | 58% |
| corners, 5,500 | 0, 0, 0 | 719 (758) | 5,502 | 3,574 / 9,136 | 16.8% | 50% |
| corners, own | 0, 0, 0 | 715 (752) | 960 | 3,603 / 9,700 | 16.6% | 50% |
| flash, own | 0, 0, 0 | 525 (562) | 707 | 801 / 2,205 | 12.6% | 0 |
| uneven, own | 0, 0, 0 | 449 (498) | 689 | 1,162 / 3,160 | 12.7% | 0.3% |
| outage, own | 0, 0, 0 | 425 (454) | 624 | 722 / 6,300 | 14.2% | 1.8% |
| overload, own | 0, 0, 0 | 357 (391) | 2,581 | 803 / 10,574 | 18.4% | 6.6% |
| hostile, own | 0, 0, 0 | 487 (533) | 748 | 1,361 / 4,500 | 19.9% | 2.6% |
| takers, own | 0, 0, 0 | 537 (558) | 994 | 1,660 / 9,740 | 31.9% | 25% |

By the contract, figures do not count where over 1% were told to retry. The old mesh said `skipped` instead, which now breaks promise 4.
`scarce.toml` had 81 to 84% of its windows whole, and under 1% patchy.

At c42f9e0, also simulated:

- Finals with 20,000 viewers, one seed: every promise held, p99 361 ms, `origin_share` 0.27%.
- Homes with 10,000 viewers at 5,500 ms, one seed: **two** viewers broke promise 3. With 1,000 at 3,000 ms and `per_address = 100`, three seeds held.
- `mixcast-lab sweep --seed 20001 --count 400`, with own delays: **43 broke promise 3**, most often by time lost. No other promise broke.
- Of `scenarios/hard/open`, on three shuffles each: 2189, 5718, 6525 and 6671 held; 1206 broke once; 2618, 3487 and 4324 broke every time.

**The margins are thin.** Seeds 250 and 516, which CI runs, each fail about one shuffle in five, against one in ten and none in seven before.
The squatter story fails 4 seeds of 48. So about every other change to the mesh tips one of them.

The viewer that we traced in homes is a phone. After a long hiccup its downlink stays full for 15 s, while it goes on ordering repairs and moving lanes.

## 12. One fetcher, and the surplus

**1,000 real processes** on a 32-core EPYC VM whose host has other tenants: `mixcast-lab run scenarios/NAME.toml --seed N`, old and new in turn, with own delays. Times are in ms.

`finals.toml`, against the round's start:

| Commit | Seed | Broken (promise: times) | Decode p50 | p99 | with backlog | Play p50 | p99 | Clean % | Start p50 | p99 | Retry % | Overhead % | Neighbors | CPU % | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b8c97ae | 7101 | none | 227 | 423 | 458 | 631 | 1080 | 96.5 | 684 | 1913 | 0.1 | 12.3 | 19 | 2.04 | 11.55 |
| b8c97ae | 7102 | none | 222 | 395 | 424 | 627 | 842 | 99.3 | 713 | 2074 | 0.1 | 12.3 | 19 | 2.03 | 11.54 |
| b8c97ae | 7103 | **2: 4, 3: 537, 4: 5** | 286 | 6000 | 6000 | 2378 | 6000 | 57.1 | 2674 | 23218 | 41.7 | 21.1 | 20 | 1.87 | 11.89 |
| 10d057a | 7101 | none | 230 | 349 | 365 | 531 | 737 | 99.9 | 738 | 2082 | 0.1 | 16.4 | 19 | 2.08 | 12.59 |
| 10d057a | 7102 | none | 233 | 360 | 381 | 534 | 804 | 98.9 | 769 | 1963 | 0.1 | 16.4 | 19 | 2.13 | 12.55 |
| 10d057a | 7103 | none | 228 | 344 | 360 | 513 | 725 | 99.9 | 766 | 2120 | 0.1 | 16.2 | 19 | 2.05 | 12.54 |

The host starved b8c97ae's third run, and disturbed its first. So the one quiet pair is 395 against 360 ms, and series 11 had 367 to 379 for the old code.

`finals.toml`, against the baseline. That plays at 1,500 ms, and has only the figure with the backlog:

| Commit | Seed | Broken (promise: times) | Decode p50 | p99 | with backlog | Play p50 | p99 | Clean % | Start p50 | p99 | Retry % | Overhead % | Neighbors | CPU % | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c39010f | 7101 | none | 226 |  | 411 |  |  |  | 1945 | 3705 | 0.1 | 12.5 | 20 | 1.97 | 7.14 |
| c39010f | 7102 | **3: 1** | 227 |  | 410 |  |  |  | 1942 | 3583 | 0.1 | 12.5 | 20 | 1.96 | 7.24 |
| c39010f | 7103 | none | 224 |  | 398 |  |  |  | 1942 | 3650 | 0.1 | 12.4 | 20 | 1.95 | 7.23 |
| 1524b8f | 7101 | none | 232 | 345 | 359 | 513 | 704 | 99.7 | 758 | 1980 | 0.1 | 16.3 | 19 | 2.10 | 12.47 |
| 1524b8f | 7102 | none | 233 | 370 | 391 | 557 | 861 | 43.4 | 768 | 2082 | 0.1 | 16.2 | 19 | 2.12 | 12.44 |
| 1524b8f | 7103 | none | 228 | 342 | 359 | 511 | 738 | 99.9 | 761 | 2126 | 0.1 | 16.2 | 19 | 2.13 | 12.46 |

On seed 7102 over half the stretches had a glitch, and **we do not know why**. 10d057a did not on that seed. After 1524b8f came a joiner's shorter patience, and a smaller share beside an upload.

`homes.toml`. More than 1% were told to retry in every run, so **none of these figures counts**. The machine limited b8c97ae's first run.

| Commit | Seed | Broken (promise: times) | Decode p50 | p99 | with backlog | Play p50 | p99 | Clean % | Start p50 | p99 | Retry % | Overhead % | Neighbors | CPU % | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b8c97ae | 7101 | none | 402 | 1070 | 1149 | 1317 | 2186 | 68.3 | 1250 | 5612 | 4.4 | 18.0 | 19 | 2.04 | 12.07 |
| b8c97ae | 7102 | none | 355 | 1024 | 1090 | 1214 | 2056 | 32.7 | 1146 | 4601 | 1.7 | 18.4 | 20 | 2.13 | 12.05 |
| b8c97ae | 7103 | **3: 1** | 377 | 957 | 1056 | 1205 | 2183 | 33.2 | 1201 | 4749 | 2.9 | 18.7 | 20 | 2.14 | 12.05 |
| 0947ebf | 7101 | none | 329 | 864 | 984 | 1158 | 1950 | 85.9 | 1343 | 5249 | 6.5 | 18.4 | 19 | 2.18 | 12.95 |
| 0947ebf | 7102 | none | 310 | 871 | 1047 | 1133 | 1929 | 48.6 | 1304 | 4340 | 2.0 | 18.2 | 19 | 2.16 | 13.03 |
| 0947ebf | 7103 | none | 304 | 855 | 1037 | 1110 | 1957 | 41.9 | 1296 | 4987 | 3.2 | 17.9 | 19 | 2.15 | 12.93 |

**Takeovers** with 1,000 real processes, at 17f62d8, one run each: three kills, three freezes and three cuts. `standby.toml` (seed 7401) kept every promise. The longest pause was 1.38 s, and a handover skipped nothing.
Its peak memory reads 583 MB, against 12.5 MB in the next run. One viewer was terminated as it started, and may have been measured before its `exec`; we did not check.
In `standby-etcd.toml` (seed 7402), where etcd's leader dies too, the longest pause was 4.6 s, and **promise 3 broke 121 times**. The others held. [Later runs](last-takeovers.md#1000-real-processes) follow up both.

**Simulated** at 7a470ba, with `tools/scoreboard --seed 7301`, as means of three seeds:

| | Broken runs | Decode p50 | p99 | with backlog | Start p50 | p99 | Retry % | Overhead % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| finals | 0 | 211 | 323 | 338 | 693 | 1,867 | 0.0 | 16.4 |
| homes | 0 | 274 | 809 | 931 | 1,239 | 4,778 | 3.3 | 18.2 |
| jitter | 0 | 505 | 952 | 968 | 2,323 | 6,707 | 23 | 18.7 |
| corners | 1 | 217 | 711 | 753 | 3,487 | 9,743 | 48 | 17.0 |
| takers | 0 | 292 | 516 | 539 | 1,535 | 5,986 | 13 | 29.1 |
| browsers | 3 | 279 | 820 | 825 | 4,607 | 17,679 | 61 | 40.0 |

With 20,000 viewers (8cbd3d4, seed 7201), the finals kept every promise: p99 329 ms, play p50 489, start p99 1,965, and 0.28% from the origin. Homes had 814 ms, 3.9% retries, and one viewer at 98.8%.

`scarce.toml` kept every promise, with 75.9% whole and 5.3% patchy. **`flash.toml` has become slower**: 451 ms against 413 at 69128de (six seeds, at b5fd3ed), with or without the surplus. So has `outage.toml`, 513 against 483, and there the headroom is the cause.

## 13. What the bug fixes cost

1,000 real processes, 4699904 and c5f8d29 by turns, on a 32-core AMD EPYC VM that ran nothing else. Every promise held in all twelve runs. Times are in ms.

| Scenario | Seed | Commit | Decode p50 | p99 | with backlog | Play p50 | p99 | Clean % | Start p50 | p99 | Retry % | Overhead % | CPU % | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| finals | 7101 | 4699904 | 219 | 330 | 341 | 556 | 761 | 99.7 | 706 | 1951 | 0.1 | 17.0 | 2.14 | 11.9 |
| | | c5f8d29 | 221 | 337 | 352 | 574 | 1498 | 91.7 | 731 | 1839 | 0.1 | 17.1 | 2.18 | 11.9 |
| | 7102 | 4699904 | 220 | 335 | 349 | 553 | 883 | 94.1 | 714 | 1979 | 0.1 | 17.1 | 2.13 | 11.8 |
| | | c5f8d29 | 219 | 332 | 343 | 551 | 833 | 99.8 | 725 | 1807 | 0.1 | 17.0 | 2.16 | 11.9 |
| | 7103 | 4699904 | 220 | 332 | 344 | 512 | 851 | 95.1 | 716 | 1864 | 0.1 | 17.0 | 2.14 | 11.9 |
| | | c5f8d29 | 220 | 334 | 347 | 536 | 759 | 99.8 | 720 | 1765 | 0.1 | 17.0 | 2.16 | 11.9 |
| homes | 7101 | 4699904 | 301 | 828 | 884 | 1175 | 1960 | 87.3 | 1229 | 3214 | 0.6 | 16.9 | 2.15 | 12.4 |
| | | c5f8d29 | 323 | 877 | 923 | 1805 | 2018 | 97.6 | 1910 | 3614 | 1.0* | 18.1 | 2.18 | 12.6 |
| | 7102 | 4699904 | 291 | 810 | 904 | 1123 | 1927 | 63.2 | 1143 | 3037 | 0.1 | 17.0 | 2.18 | 12.3 |
| | | c5f8d29 | 287 | 790 | 881 | 1804 | 1951 | 96.7 | 1669 | 3268 | 0.3 | 17.1 | 2.17 | 12.4 |
| | 7103 | 4699904 | 299 | 874 | 960 | 1159 | 2016 | 57.5 | 1207 | 2841 | 0.4 | 17.4 | 2.19 | 12.4 |
| | | c5f8d29 | 317 | 891 | 959 | 1805 | 2075 | 91.1 | 1806 | 3602 | 0.6 | 18.1 | 2.16 | 12.6 |

\* Too many retries: this run's figures do not count.

On clean links the fixes cost nothing that three seeds can show. In homes, viewers play 0.65 s later and start 0.6 s later, and far fewer stretches have a glitch.

**On a VM whose hypervisor took 35 to 41% of the CPU,** `finals.toml` broke promise 3 for most viewers: 24% on time with 1,000, and 75% with 500 (c5f8d29, seed 7101, one run each).
With 1,000, four segments were also written too late, at up to 6,307 ms, and two viewers were silent for over 4 s. The lab warned that the machine was a limit.
A day earlier both commits had broken promise 3 there alike, with 49 and 52% on time.

## Not measured

- At ced8d94, `hostile`, `outage` and `overload` ran on seed 1 only. `flash`, `uneven` and the tracker's benchmark last ran in series 9,
  and `hostile` at a delay of 4,000 in series 7.
- `quick` did not run in these series after c39010f.
