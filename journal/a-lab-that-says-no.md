# A lab that can say no

**Problem.** A patch that more than doubled the arena's bitrate collapsed on audiences that it had not been tuned for, and had tabs send 16 Mbit/s at no cost. The lab could show neither. All figures here are simulated.

## A tab's CPU

Real Chromium costs 1.1 x the root of its wakeups a second, plus 2.05 for each Mbit/s, in percent of a core. `TabCpu` charges that for each packet. For a relay that took 51%, it gives the same within 8 points.

| Option | Verdict |
| --- | --- |
| A cap on each tab's upload | No. It would hide what sending in turns gains, and the mesh would be told what it must find out |
| Each packet waits for its own cost, as in `SlowLoop` | No. The work is spread over four threads, so that would add delay which real tabs do not have |
| **A budget of one core, with 0.4 s of burst; beyond it the tab stands still** | Chosen. The budget is a judgment, and a class can set another |

Today's small arenas stay within it: with 120 viewers the 99th percentile of tabs' seconds is about 60%.

## The SCTP model

Real Chromium against the model, under the same traffic. Medians of three runs.

| | Real | Before | Now |
| --- | --- | --- | --- |
| Saturated at 30 ms and 2% loss: messages that arrive | 95.6% | 98.0% | 96.0% |
| The same at 110 ms | 89.8% | 97.4% | 95.4% |
| A sender overruns a queue at 110 ms: kbit/s | 1,834 | 9,204 | 4,202 |
| The same at 60 ms | 5,760 | 9,220 | 9,180 |
| 3 Mbit/s at 110 ms, 30% loss for half a second: arrives | 51% | 77% | 74% |
| Mean error of goodput in 36 paced cells; in 12 saturated ones | | 2.6%; 11% | 2.6%; 13% |

The model now forgets no hole and reports only 20. A packet between browsers has 50 bytes of overhead and not 65, and a channel opens in four round trips and not six. **It is still too kind after many losses at once.**

**A wrong guess.** A full window seemed to cut messages to fit. Modeled so, the fragments multiplied, and goodput at 2% loss fell to 40% of the real one. Cutting only in windows under six packets was no better than before.
What fits is that Chromium fills a packet with the head of the next message that waits. The packets stay as many, and the loss of one takes two messages.

## Bad days

[The lab's guide](../docs/lab.md#random-scenarios) lists the troubles. They come from a generator of their own, so `--no-bad-days` gives each seed's earlier event, and a quarter of the seeds have none.
They come at least 50 s before the end, so that promise 3 binds for those whom they bring.

**What the sweep rules out**, with the doubts that a review added:

| Ruled out | Why | Doubt |
| --- | --- | --- |
| A downlink under 1.25 times the lowest rung with its headers | Kept from the earlier draws | It is not impossible. The margin comes on top of swing, hiccups and control traffic, so a steady 750 kbit/s is refused for a rung of 500, which the HTTP stream serves |
| Two faults of one viewer at once | The timeline has one for each | While all uplinks are throttled, nearly all other faults are left out |
| A narrowing to under twice the lowest rung | Kept from the earlier draws | It is not impossible |
| Edges that are short of upload | Joiners must then wait, which the contract allows only in a declared overload | **The margin is far too kind.** Edges are sized for the crowd that will come, and often could serve everybody. The arena's have 600 kbit/s a viewer, and these 5,000 to 50,000. So the sweep says little about full edges |
| Losing the origin's region, or more than one edge beside a region's | The first is a failover. The second needs larger events | The second is not impossible |

It does **not** rule out an uplink that falls to 30 kbit/s, which hardly carries a viewer's own statuses. That was seen to break a promise, and left in.

## The baseline

At fee46604, `sweep --edges --seed 510001 --count 100 --max-viewers 40`: **6 of 100 events broke a promise**, with 22 violations among 2,298 viewers, one of them of promise 4, and **19.4% of all minutes were bad**.
They are seeds 510016, 510021, 510030, 510061, 510069 and 510071, and are not traced. 186 faults were left out.

Earlier, `sweep --edges --seed 500001 --count 60 --max-viewers 30`, before the page's rules moved to C++: **6 of 60 events broke promise 3**, with 8 violations among 1,275 viewers, and **18.5% of all minutes were bad**. The aim is none, and 3%.

| Seed | What was seen |
| --- | --- |
| 500008, 500014 | An uplink of 300 to 700 kbit/s is throttled for a minute. In the first, a lane then finds no supplier in all that time |
| 500023 | It also has the throttle. Not traced |
| 500036, 500042 | A page on a downlink of 1 to 2 Mbit/s with hiccups has its stream and its mesh on the line together |
| 500049 | One quality of 2.5 Mbit/s. Two pages' HTTP streams fall ever further behind, and they never reach the mesh |

The two files in `scenarios/bad-days`, with `--viewers 120` and one seed each:

| | Broke promise 3 | Bad minutes; in the worst class | Mean kbit/s |
| --- | --- | --- | --- |
| A region returns | 0 | 1.5%; 32% | 1,221 |
| Half of the upload vanishes | 1, in the first 12 s | 2.8%; 18% | 1,663 |

**Known issues are judged by chance.** `KNOWN_ISSUE=1` bounds the first shuffle that breaks. In 2f768ab7, shuffles 0 to 7 of `hard/open/seed-2618` at 1,800 ms break promise 3 for 8, 41, 28, 23, 54, 6, 10 and 1 viewers, against a bound of 16.
Now they are 28, 15, 39, 24, 62, 15, 5 and 5. That event is not mended.

**Joiners of a crowd.** With the arena's audience tripling in 4 s at one edge of 90 Mbit/s, 9% were told to retry (three seeds), and no promise broke. The edge refused streams from 3 s into the crowd.
It was then sending 27 Mbit/s to roots and captive viewers, and lowered the captives' rung only 2 and 5 s later. Quality should give way first. That is steering, and is not mended.
