# Rival strategies

**Problem.** A claim that lanes are fast means little until the other ways to spread a stream have run on the same
network, tuned with care. One of them, `gates`, was the original design, and lanes had replaced it unmeasured.

| `--strategy` | Who sends what |
| --- | --- |
| `blind` | Mixes from partial rank, pushed to every neighbor in turn until it says "I have it". |
| `pull` | Plain blocks of verified segments, on request: advert, order, blocks. |
| `whole` | The same, with mixes in place of blocks. |
| `gates` | Standing orders, each with a rank gate that feedback moves. `whole` is its repair. |

They live in `lab/strategy` and share mixcast's links, pacer, coder, playback and trackers. They keep 9 to 18 random
neighbors, measure their own uplinks, and pay for every message. The origin serves the strongest viewers that call on it.

## Result

`make compare`: `finals.toml`, simulated, the worst of three seeds, with the mesh of b5c8d83. It took 62 CPU-minutes on a shared
32-core AMD EPYC VM.

| strategy | p50, ms | p99, ms | p99 of each seed | delay, ms | on time | redundant | overhead | most neighbors | violations, all seeds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `mixcast` | 204 | **370** | 355, 364, 370 | 1,500 | 100.000% | 1.5% | 14% | 20 | 0 |
| `gates` | 314 | **583** | 577, 583, 563 | 5,500 | 100.000% | 1.8% | 24% | 20 | 0 |
| `whole` | 704 | **1,872** | 1872, 1855, 1817 | 5,500 | 100.000% | 0.1% | 26% | 20 | 0 |
| `pull` | 714 | **1,880** | 1818, 1806, 1880 | 5,500 | 100.000% | 0.0% | 25% | 20 | 0 |
| `blind` | 572 | **924** | 896, 924, 883 | 5,500 | 100.000% | 35.1% | 85% | 20 | 0 |

At 554a08f, seed 1 gave 357, 596, 1,888, 1,815 and 902 ms in that order, with no violation. The picture is of that run.

**Lanes stay.** They beat gates by a third. The larger step is forwarding before decoding at all.

`blind` first reached 23 neighbors (p99 899, 915, 882): a neighbor that was dropped before it had answered kept pushing, but
held no seat. Its row is from after that fix to the shared part, and the others are from before it. An earlier run of `gates`
and of `blind` broke promise 3 for one viewer, which met a fault before its first picture and then started ahead of the gap.

## How fair it is

- **In the rivals' favour:** their delay is 5,500 ms, so a slow segment is slow rather than lost. They spend nothing on
  hostile viewers.
- **Against them:** that delay also makes a start take 6 s, tells 4 to 14% of joiners to retry meanwhile (so the
  verdict says that their figures do not count), and counts the video that a viewer never lived to play as overhead. Compare decode ages, not those three.
- mixcast has had far more tuning. It also seeks out better neighbors, where rivals only drop their least useful one. The
  gap to `gates` is that of the two whole designs, not of lanes alone.
- `pull` still carries a row of coefficients, about 0.6% of its bytes.

## Tuning

Simulated, one run each, seed 1: 400 viewers who arrive in 8 s, then finals' rate of churn, for 42 s. Figures are p99 in ms
over all segments / over *settled* ones, born 3 s or more after a viewer's start. The ramp weighs far more here than in finals.
Differences under about 10% are noise. Each row is against its first figure; **bold** was kept.

Two changes to the shared part mattered more than any number:

- Joiners began at their first neighbor's newest segment, and so inherited its lag. Beginning at the **live edge** helped take
  `gates` from 1,523 to 981 overall.
- Trackers offered only viewers that had decoded something. With 20 seeds, `blind` then never started: nobody had a second neighbor.

### `whole` and `pull`

| From | Tried |
| --- | --- |
| 2,052 / 2,045: a frame a segment, 14 kB at most, 4 seeds, rescue at 1,100 ms | two frames 2,249 / 2,488; 24 kB 2,137 / 2,135; keyframes unsplit 2,502 / 2,581, with 244 violations; 3 seeds 2,218 / 2,177; 8 seeds 6,000 (the origin had no rescue yet); patience 100 ms 2,491 / 2,311, 250 ms 2,124 / 2,082; rescue at 700 ms 1,968 / 1,750; strong receivers 300 ms ahead 1,985 / 1,942 |
| 2,399 / 2,144: the last two together, 6 seeds | large segments first 2,769 / 2,721; rescue at 500 ms with a third of the uplink 2,080 / 1,920; **late adverts from weak uplinks** 1,892 / 1,762; orders in batches of 10 2,031 / 1,982 |
| 1,954 / 1,940: 5 seeds, late adverts | **small orders no longer first** 1,848 / 1,819; asking again 20 ms after a refusal 2,189 / 2,191; seeds changed at most twice a second 2,193 / 1,971; no headroom on the uplink 1,924 / 1,878; valuing neighbors only by what they give 2,667 / 2,602 |
| 1,831 / 1,759: 4 seeds, 100 ms ahead | 7 kB 1,884 / 1,777; 18 kB 1,889 / 1,807; two frames 2,268 / 2,108; 300 ms ahead 1,864 / 1,701; rescue at 1,000 ms 2,007 / 1,880, or with 40% of the uplink 1,806 / 1,719; nearer seeds 1,847 / 1,660; **neighbors more by strength** 1,753 / 1,770; a spare packet 3,316 / 3,372; asking again after 150 ms, or orders of at most 4 packets: both collapse |
| 1,766 / 1,779: the live edge | asking a busy neighbor for newer segments 1,856 / 1,872; and on top of that: a new neighbor every 3 s 1,855 / 1,844, 6 seeds 2,011 / 2,005, no late adverts 1,809 / 1,786. Asking again after 40 ms 1,904 / 1,928 |
| 1,770 / 1,780: 1,452-byte datagrams | **rescue at 900 ms, 200 ms ahead** 1,648 / 1,645; with 10 kB 1,668 / 1,656; with patience 200 ms 1,679 / 1,710 |

`pull` was within noise of `whole` whenever both ran, and has the same settings. **Coding whole segments buys nothing**: a
receiver that orders counted packets can as well name its blocks.

### `blind`

| From | Tried |
| --- | --- |
| 6,000 / 1,755: three frames, 12 seeds, 70% of the uplink | 4 seeds 6,000 / 2,422; 6 seeds, 80% and twice the trickle 6,000 / 1,388 |
| 6,000 / 1,180: 8 seeds, 80%, **newest first** | 50% of the uplink, or waiting for a fifth of full rank: both collapse; one frame 1,636 / 1,296; **a trickle from partial rank** 4,340 / 1,044 |
| 1,562 / 996: **16 seeds** | **90%** 1,340 / 960; 65% 2,157 / 1,202; **two frames** 1,303 / 931; **more** partial trickle 1,395 / 915; **half the trickle** 1,469 / 966 |
| 969 / 872: the live edge | 100% 970 / 872; one frame 1,103 / 987; **a shorter queue** 969 / 847 |

I expected it to collapse, as upload leaves "no room for blind pushes". It beats both kinds of request by a factor of two,
since it too forwards before it decodes. The price is a third of all packets wasted, and nearly all of everyone's uplink.

### `gates`

| From | Tried |
| --- | --- |
| 2,581 / 729: the coarse model's rules (three frames, 24 slots, gates 3, 5, 7, 20 seeds), which gave 720 to 780 there | first gate 1: 2,871 / 714; 10 seeds 2,949 / 729; 6 seeds 2,818 / 733; slower change of seeds 3,226 / 787; the origin 70% booked 3,173 / 809; earlier repair 3,216 / 771; all orders at once 6,000 / 849; two frames 1,874 / 688; one frame 1,599 / 694 |
| 1,880 / 712: two frames, 18 slots | first gate 1: 2,160 / 737, in steps of 3: 2,199 / 680; two orders a round 2,163 / 666; gates that fall by 0.04 2,904 / 688; **repair newest first** 2,024 / 646 |
| 1,796 / 656: those | booking 65% 1,834 / 929, 85% 1,871 / 645 (**82%**); repair after 60 ms 1,662 / 607, or at once for empty slots 1,708 / 668; no rescue 1,729 / 629; faster estimates 1,814 / 648; faster moves 1,754 / 643; 10 seeds 1,752 / 651; strong receivers first 1,795 / 710; a spare packet 1,702 / 593; **one frame** 1,523 / 584 |
| 981 / 521: the live edge, 12 slots | keyframes unsplit 1,030 / 841; 8 seeds 996 / 533; the origin 60% booked 962 / 521; a new neighbor every 3 s 954 / 543; a spare packet 966 / 463, but 8.4% redundant |
| 1,021 / 597: 1,452-byte datagrams | 8 slots 1,026 / 630, in steps of 1: 1,171 / 690, booking 87% 1,060 / 631; **10 kB** 936 / 588; two frames 1,020 / 568 |
| 1,031 / 588: 8 slots, 10 kB | repair after 30 ms 1,014 / 578; **gates that fall by 0.003** 1,044 / 567; more even neighbors 1,107 / 617 |
| **915 / 476: 14 slots, repair after 40 ms** | steps of 3: 1,011 / 472; 20 slots 975 / 528; two frames 1,023 / 550, in steps of 3: 1,044 / 531 |

Gates do wait for each other in circles, as the model warned. A viewer that has stood still for 250 ms tells its rank, and
neighbors with less may order the difference. What is left of the tail is joiners, above all while the audience grows fast.

`make compare` drew this chart of the strategies, with the mesh of that time:

![The strategies compared](strategies.svg)
