# A reserve of upload

All figures are simulated, one run each. [A later entry](a-full-edge.md) found the collapse's cause, and halved the reserve.

**Problem.** In calm minutes a shard of 400 to 500 viewers plays 3,900 kbit/s with 8% from servers, and has no bad minute. But when an edge dies in the crowd, most arenas of 2,000 viewers collapse for 10 to 20 s ([one-line.md](one-line.md)).
Small arenas do not show it, and neither did the first two seeds.

In every collapse 720p goes late first, also at edges that take no orphans, while 1080p is sound. The strong uplinks have all been lifted to 1080p, so 720p lives on carriers and on 5 to 20 streams of the edge.
The crowd's HTTP streams displace those loans. Repairs then rise sixfold, late pages open more streams, and the web server takes up to 260 of the edge's 300 Mbit/s.

## Options

The arena with 2,000 viewers, cut at 105 s, at 83bd936d. A dash is a run that was not made, or not finished.

| Bad minutes, %, and (viewers who broke promise 3) | 7911 | 7912 | 7913 | 7914 | 7915 | 7916 | kbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| As it was | 6.2 (11) | – | 0.9 (4) | 15.5 (97) | – | – | 3,010 to 3,190 |
| Only the higher rung's lateness cuts the booking | 28 (506) | 1.0 (5) | 1.3 (10) | 33 (703) | – | – | 2,930 to 3,670 |
| That, and a fast crowd enters in the lent rung | 16 (324) | 2.8 (6) | – | 30 (435) | – | – | 3,040 to 3,570 |
| Carriers are called at 60% of a rung's places, not 82% | – | 1.0 (7) | 0.9 (5) | 36 (1,152) | 35 (629) | – | 2,480 to 3,610 |
| **The higher rung gets 80% of the places** | 1.1 (6) | 1.7 (7) | 0.6 (3) | 1.2 (13) | – | 9.8 (26) | 2,760 to 3,240 |
| That, and carriers at 60% | 5.0 (14) | 1.0 (5) | 0.6 (5) | 1.7 (14) | 8.5 (47) | 33 (379) | 2,690 to 3,220 |
| **It gets 65%** | 0.5 (3) | 1.0 (7) | 0.8 (5) | 1.0 (9) | 1.5 (5) | 3.9 (14) | 2,370 to 3,190 |

We chose 70%, between the two that help. Strong uplinks that stay in 720p give it their spare places at once, and need no second rung for that.

**A wrong guess.** On every edge, lateness came one or two seconds after the first cut of the booking, so we took the step down for the cause. Without it the collapse was deeper. The cut was the first symptom.
More carriers also made it worse, though 720p is the rung that lacks places. Each takes a stream of that rung before it gives.

## On fresh seeds

The whole arena, with the reserve and all that landed beside it. There is no run of those seeds without it.

| Viewers, seeds | Broke promise 3 | Bad minutes, % | kbit/s; geometric | Servers |
| --- | --- | --- | --- | --- |
| 1,000, 8101 to 8110 | 0, 1, 2, 1, 1, 0, 0, 1, 2, 1 | 0.3, 0.3, 0.4, 0.2, 1.0, 0.7, 0.5, 0.5, 1.8, 1.6 | 2,622 to 3,428; 2,067 to 2,541 | 15 to 18% |
| 2,000, 8111 to 8118 | 62, 3, 1, 4, 2, 6, 5, 13 | 11.8, 0.5, 1.5, 2.2, 0.5, 1.3, 1.0, 5.2 | 2,515 to 3,208; 1,943 to 2,425 | 14 to 18% |
| 4,000, 8119 and 8120 | 6, 30 | 1.7, 3.0 | 2,875 and 2,894; 2,151 and 2,244 | 18, 15% |

## What it costs, and what stands in the way

Lucky seeds played 3,750 kbit/s without the reserve, so it costs up to 900, and the aim of 3,600 with it. It is a constant, and not derived from what the shard measures.
It has a cliff, too: an audience that fits the top rung as a whole keeps no reserve, and with a few more viewers, half of the sharers step down.

The way to get both is a collapse that cannot feed itself. The rescue streams of pages that still have neighbors are not bounded, and they take the line from the loans that would end their need.
With that bound the reserve could shrink, or follow the edge's free line.
