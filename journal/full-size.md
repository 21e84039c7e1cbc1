# The simulations at full size

**Question.** Does today's mesh keep its promises with 200,000 viewers in the finals, 40,000 in a flash crowd, and 20,000 in the arena?
Beside other work the last two got one core each, and would have taken one to two hours. So they need one 32-core machine to themselves.

All runs are of 927c8b67, on an AMD EPYC VM with 64 GB.

## Simulated

**`flash.toml` with 40,000 viewers kept every promise** (seed 9413, 51 minutes of CPU). Nothing was missed. It played 638 ms behind in the median and 1,393 at p99,
and started in 893 and 1,973 ms. 4.5% of minutes were bad, the overhead was 17.3%, and the origin sent 0.28%.

**`finals.toml` with 200,000 viewers did not finish** (seed 9411). It held 45 GB, where ced8d94 needed 17. It had reached 92 of its 150 s after 20 minutes on 20 threads.
The machine was lost soon after, most likely for want of memory at the crowd of 100 s. The run needs about 35 minutes, and should be given 128 GB.

**`arena.toml` with 20,000 viewers misses promise 3, and the limit of 20 neighbors.** The other promises held. A run took about 280 minutes of CPU. A third seed was stopped to save memory.

| Seed | Broke promise 3 | Bad minutes; worst class | Start p50 / p99, ms | Behind, p50 | kbit/s | Servers | Neighbors |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9412 | 1,989 | 14.4%; 36% | 871 / 4,061 | 2.0 s | 1,793 | 31% | 28 |
| 9414 | 102 | 2.1%; 5.8% | 870 / 2,265 | 1.8 s | 1,894 | 30% | 26 |

So the excess of neighbors in [real runs](arena-machines.md) is probably the mesh's, and not only their way of counting.

`arena.toml` with 100,000 viewers was not tried, since 20,000 take 16 GB.

## The arena with 1,000 viewers, by the mended checker

These runs are of 42054fbc, simulated with the seeds 41001 to 41010. The viewers who broke promise 3 numbered 4, 0, 0, 4, 1, 1, 3, 6, 6 and 2. Nobody had over 20 neighbors.
Bad minutes were 1.0 to 2.2%, the mean bitrate 1,700 to 1,995 kbit/s, and the servers' share 32 to 36%.

One viewer each broke promise 4 with the seeds 41005, 41007 and 41009. Only the last was traced. That page was cut off at the instant it started, and said nothing but "Joining" for 7.3 s:
`web/story.js` names a cause only after 8 s. It is not mended.

## 1,000 real processes, against 014d2145

The two versions ran in turn, on a quiet machine of 32 cores. Each was judged by its own lab, and every promise held. Times are p50 / p99 in ms.

| Scenario, seed | Version | Decode | Play | Start | Clean, % | Overhead, % | CPU, % of a core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Finals, 9421 | old | 225 / 347 | 555 / 795 | 752 / 1,842 | 99.9 | 17.0 | 2.21 |
| | new | 223 / 342 | 551 / 1,180 | 756 / 2,230 | 99.8 | 17.0 | 2.26 |
| Finals, 9422 | old | 232 / 348 | 564 / 982 | 744 / 2,149 | 99.4 | 17.0 | 2.13 |
| | new | 231 / 348 | 576 / 789 | 752 / 1,980 | 99.9 | 17.1 | 2.23 |
| Finals, 9423 | old | 230 / 341 | 550 / 1,220 | 742 / 1,966 | 99.6 | 17.0 | 2.20 |
| | new | 227 / 341 | 540 / 757 | 750 / 1,875 | 99.6 | 16.9 | 2.26 |
| Homes, 9431 | old | 313 / 837 | 1,805 / 2,075 | 1,783 / 3,581 | 33.4 | 17.5 | 2.16 |
| | new | 305 / 823 | 1,805 / 2,073 | 1,874 / 3,605 | 97.9 | 17.3 | 2.20 |
| Homes, 9432 | old | 344 / 1,025 | 1,806 / 2,318 | 1,808 / 3,564 | 89.5 | 19.7 | 2.21 |
| | new | 303 / 785 | 1,805 / 1,978 | 1,764 / 3,596 | 94.9 | 17.5 | 2.24 |
| Homes, 9433 | old | 294 / 800 | 1,805 / 2,002 | 1,803 / 3,403 | 98.0 | 17.4 | 2.18 |
| | new | 299 / 803 | 1,805 / 2,011 | 1,787 / 3,399 | 98.4 | 17.2 | 2.24 |

So the mesh without edges is no faster, and a viewer takes 2 to 3% more CPU. The new finals on seed 9423 had a viewer with 21 neighbors, so by the contract that run's figures do not count.

## Real processes, against 2f768ab7

The release (old) and a6638df6 (new) ran in turn on a quiet 32-core machine, each judged by its own lab. Times are p50 / p99 in ms.

| Finals, 1,000 | Version | Play | Start | Clean, % | Bad minutes, % | Overhead, % | CPU, % of a core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9421 | old | 561 / 1,654 | 762 / 1,962 | 99.0 | 0.56 | 17.1 | 2.27 |
| | new | 423 / 808 | 735 / 2,045 | 99.5 | 0.16 | 10.3 | 2.35 |
| 9422 | old | 572 / 1,344 | 749 / 1,953 | 98.9 | 0.51 | 17.1 | 2.25 |
| | new | 435 / 988 | 737 / 2,041 | 99.4 | 0.21 | 10.4 | 2.36 |
| 9423 | old | 553 / 761 | 759 / 1,900 | 100.0 | 0 | 17.0 | 2.21 |
| | new | 429 / 1,164 | 735 / 2,239 | 99.6 | 0.09 | 10.3 | 2.32 |

Every promise held. Viewers play 24% nearer to live, and the aim of 11% overhead is met. **The worst seed misses the aims of 420 ms and of 99.5% clean stretches**, and those of a start in 450 ms and 1.4% of a core are far off.
A viewer takes 4 to 5% more CPU and 3 MB more memory, and the start's p99 is 0.1 to 0.3 s later. At 7a86c480 the same seeds played at 425, 428 and 419 ms, with 99.9, 99.3 and 99.6% clean. So the changes since then show no gain here.

| Arena, 250 | Version | Viewers with a broken promise | Bad minutes, % | Mean kbit/s | From servers, % | Overhead, % | Play, p50 | Start |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 78201 | old | 1 | 10.3 | 1,711 | 55 | 111 | 1,842 | 969 / 2,733 |
| | new | 0 | 2.6 | 2,751 | 30 | 77 | 2,495 | 845 / 5,784 |
| 78202 | old | 0 | 2.4 | 1,673 | 53 | 103 | 1,812 | 967 / 2,328 |
| | new | 0 | **16.5** | 2,809 | 28 | 76 | 2,486 | 875 / 2,918 |
| 78203 | old | 1 | 6.2 | 1,823 | 52 | 107 | 2,010 | 968 / 2,422 |
| | new | 0 | 0.5 | 3,107 | 24 | 70 | 2,499 | 849 / 3,076 |
| 77101 | 7a86c480 | 0 | 6.4 | 3,122 | 25 | 70 | 2,486 | 872 / 3,233 |
| 77102 | 7a86c480 | 0 | 1.6 | 2,192 | 32 | 67 | 2,488 | 831 / 3,084 |
| 77103 | 7a86c480 | 0 | 7.1 | 2,496 | 32 | 78 | 2,499 | 890 / 6,497 |

The picture has 1.6 to 1.7 times the bitrate, and the servers' share is about half. That costs 0.5 to 0.7 s of delay, a later p99 of the start, and 6.0 to 6.4% of a core against 4.3 to 4.6%.
**All three seeds miss the aims for so small an arena**, 3,200 kbit/s and 22% from servers, and two miss 1% of bad minutes.

- On 78201 and 77103, 2.8 and 2.5% of the joiners were told to retry, so by the contract those figures do not count. It was not traced.
- In the new version's turn on 9422 and 78202, the cores waited 320 s in all for their host, against 4 to 71 s in the other turns. The arena's lab warned of packets 8 ms late. That may explain the 16.5%, but the run was not repeated.

**Next:** trace the retries on seed 78201.
