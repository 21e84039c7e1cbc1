# A lab with real homes in it

**Problem.** The lab's links were steady and its frames even, and some 300 numbers had been fitted to them. Its figures did not see what a
fan sees: a start counted though the picture then broke, and a rise in delay was free.

## Choices

- **A hiccup stops the link's clock.** The alternative was to delay the packets that arrive during one, as `network.hiccup_ms` does. That
  lets those already in the buffer leave, and never overflows. With a clock that stands still, the same drop-tail queue fills, drops and drains.
- **The sender draws the jitter of both ends**, and keeps the path's order once. Each thread still touches only its own hosts. The 16 shared
  slots of the bounded jitter would have held a packet behind another path's long draw, so these paths are kept exactly.
- **Hosts behind one address are dealt its ports in turn.** A port then names its host, with no table that threads would share.
- **Glitches need two numbers, not all pairs** (`lab/check/pace.h`), so the checkers still keep only six seconds of each viewer.
- **Where the contract can be read two ways, the stricter one counts.** [docs/lab.md](../docs/lab.md) lists them.
- **A simulated segment carries a token of 16 bytes.** Without it no simulation could see a wrong byte. A story turns signatures off, and
  checks that the poison is then played and reported.

New draws use generators of their own. `uneven.toml` with 100 viewers gave the same report before and after, to the packet.

## How the mesh of 0e5c83c does

Simulated, with the lab of 2acb944 and seed 1: `mixcast-lab sim scenarios/NAME.toml --delay-ms N`. Ages are in ms. *Smooth* and *stall*
count violations. We did not trace the stalls one by one: that mesh's joiners said `skipped`, which promise 4 no longer takes from them.

| Scenario | Delay | Smooth | Stall | On time | Decode p99 (all) | Clean | Frozen | Start p50 / p99 | Overhead | Neighbors |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| finals | 1,800 | 0 | 0 | 100% | 344 (356) | 100% | 0 | 1,940 / 2,840 | 13.7% | 19 |
| | 3,000 | 0 | 11 | 100% | 351 (365) | 100% | 0 | 3,120 / 3,920 | 15.5% | 19 |
| | 5,500 | 0 | 1,434 | 100% | 349 (362) | 100% | 0 | 5,620 / 6,600 | 19.1% | 19 |
| homes | 1,800 | 8 | 189 | 99.98% | 942 (949) | 96.7% | 0.09% | 2,820 / 7,180 | 24.2% | 20 |
| | 3,000 | 5 | 576 | 99.96% | 1,006 (1,024) | 99.3% | 0.14% | 3,820 / 8,720 | 26.2% | **23** |
| | 5,500 | 3 | 1,434 | 99.98% | 1,005 (1,026) | 99.0% | 0.10% | 6,300 / 13,040 | 30.3% | 20 |
| jitter | 1,800 | 591 | 39 | 0.5% | 6,000 | 0 | all | never | | 19 |
| | 3,000 | 592 | 55 | 0.7% | 6,000 | 0 | all | never | | 19 |
| | 5,500 | 609 | 116 | 1.5% | 6,000 | 0 | all | never | | 19 |
| corners | 1,800 | 62 | 835 | 99.59% | 1,420 (1,420) | 89.2% | 2.4% | 8,980 / 25,180 | 29.9% | 19 |
| | 3,000 | 38 | 816 | 99.84% | 1,706 (1,708) | 93.7% | 1.9% | 8,280 / never | 29.8% | 19 |
| | 5,500 | 22 | 917 | 99.98% | 1,868 (1,873) | 96.7% | 0.7% | 10,260 / never | 32.9% | 19 |
| takers | 1,800 | 1,223 | 403 | 81.8% | 6,000 | 0 | 68% | 8,320 / never | 120% | **41** |
| | 3,000 | 1,154 | 722 | 85.1% | 6,000 | 0.2% | 52% | 9,580 / never | 111% | **41** |
| | 5,500 | 1,124 | 883 | 79.8% | 6,000 | 0.5% | 47% | 13,760 / never | 128% | **40** |

That lab counted what viewers still held at the end as overhead, so the column is too high by about the delay over the run's length.

In `scarce.toml` 1.5%, 6.4% and 18.3% of windows were whole at the three delays, and all the rest patchy.

**The saved seeds**, at 1,800 ms. The nine that passed before still keep promise 3, but five break the new promise 4 (98, 250, 488, 1946, 3085).
The other eight break promise 3 as before:

| Seed | 1206 | 2189 | 2618 | 3487 | 4324 | 5718 | 6525 | 6671 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Violations | 2 | 4 | 65 | 5 | 5 | 2 | 1 | 3 |

**The widened sweep**, seeds 1 to 100. At 3,000 ms, 16 break promise 3 and 53 more only promise 4. At 5,500 ms, 13 and 87.
Five of each play under 90% on time. At 877aca8, with the new joiner but the old estimator, 17 broke a promise at 3,000 ms and 22
with no fixed delay. At e1b3bf8 it was 9 and 16, so this sweep is not in CI yet. In the two worst, seeds 12 and 100, joiners do not start
within 15 s. Both have downlinks from 1.4 times the stream.

## Why a small mesh failed by chance

`lab.ProcessMode.ASmallMesh` had failed in 2 of 11 runs under the sanitizers on a loaded machine. We ran its scenario four times at once on
four cores, beside busy loops, on a shared 32-core VM whose other load varied. So the rows are not a controlled comparison.

| Build | Busy loops | Other load | Runs | Broke promise 4 | Broke promise 3 |
| --- | --- | --- | --- | --- | --- |
| plain, 0e5c83c | 16 | 20 to 40 | 12 | 0 | 0 |
| sanitizers, before | 6 | about 30 | 8 | 0 | 0 |
| sanitizers, before | 16 | about 40 | 8 | 3 | 0 |
| startup counted up to 1.5 s | 16 | 50 to 70 | 16 | 16 | 9 |
| startup counted in full | 8 | 35 to 80 | 8 | 0 | 4 |
| and the new uplink estimator | 8 | 55 to 80 | 12 | 0 | 1 |

**Promise 4.** A joiner spoke 3.6 s after its `Viewer` was made, but the promise counts from the start of the process. Under the sanitizers
loading takes 110 ms of CPU, and sixteen at once on a busy machine took seconds. The viewer now asks the kernel how old its process is.
Our first guess, that 1.5 s of credit would do, was wrong.

**Promise 3** breaks when the machine is short of cores several times over. In the run that we read, the viewers' upload sank by a third while they fell
behind, which fits the old estimator taking a wait for a core for a queue. It is rarer with the new one, and not gone: that one run missed the
first 2 s that were owed after the origin's restart. In both the lab warned that the machine was a limit.
