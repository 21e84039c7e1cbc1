# A restarted origin believed nobody, and moves fed on themselves

**How it showed.** In `scenarios/hard/open/seed-2618.toml` at `--delay-ms 1800`, 67 viewers with 1.6 times a stream of 500 kbit/s miss frames for 6 s after the origin restarts.
Over 32 shuffles 823 broke promise 3, and 64 in the worst run. All figures here are simulated.

**Two causes**, from a trace of every host.

1. The slow start of the event had looked like a famine to the tracker, which remembers one for a minute. So all who had played were *insiders*, whose bids the origin caps at a leaf's unless they are vouched for.
   Nobody is vouched for after an outage. The new origin logged `trial.failed` for 30 callers in its first second, and could not tell the old roots, whose trees were still standing, from leaves.
   The ledger now forgets a famine when the origin's statements lapse.
2. Control traffic took a fifth of each uplink. A move costs statuses at three hosts and usually a repair, which made other lanes late or crowded, and those moved too: 50 to 400 moves a second for the better, among 67 viewers.
   A *hushed* viewer already searched less. Now it also leaves a flowing lane alone, unless that is too late to be passed on or is an edge's loan.

**What each gains.** The scenario is cut to 46 s, which makes promise 3 stricter. Figures are for one run, as the mean of 5 shuffles (†) or 10.

| | Viewers that broke | Frames missed |
| --- | --- | --- |
| Before † | 50 | 539 |
| Only 1 † | 18 | 151 |
| Only 2, without its exceptions † | 12 | 104 |
| Only 2, but a lane that is later than usual may move † | 45 | 360 |
| Both, without the exceptions | 4.5 | 53 |
| **Both** (other shuffles) | **4.2** | **40** |
| Both, with the exception from 1,400 ms instead of 900 | 8.3 | 73 |

These were tried on top of both, and gained nothing that ten shuffles could show (2.3 to 6.5 viewers), so they are left out:
no searches while the stream stands; an orphan waits for a segment born after its break; a longer wait for cut-off lanes after an outage;
a new origin that refuses leaves for 700 ms; and booking by the lasting control load, or freezing that in an outage.
The first guess was that the searches during the outage did the harm. They are wasteful, at 300 links a second, but end in time.

**Result.** The whole scenario, shuffles 0 to 31: 30 viewers break in all, at most 5 in a run, and none in 15 runs. Its check of a quarter of the viewers is plain again.

**What is left.** The one to five who still break, and the one of `seed-4324` in a few runs of ten. There a third of the uplinks are throttled and a part is cut off just as the origin dies.
