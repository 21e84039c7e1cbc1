# The page's own buffer, in events with edges

All figures are simulated. The test event has the arena's audience and ladder, 250 viewers for 75 s, and edges with over three times the arena's bandwidth.
Joiners come all the time, and a fifth of the viewers are paused or cut off. Each row pools four or eight seeds, and the same seeds were used to find the faults.

**Problem.** With ample servers, 4.2% of the minutes were still bad, and 9 viewers in four runs broke promise 3. The timelines of the first flaws showed these causes.

| Cause | Rule |
| --- | --- |
| The page followed its new viewer down to a delay of 0.5 s. The delay can grow by only 8%, so it had no buffer for the next 10 to 20 s | With edges the page never follows. It aims at 1.45 s, or at 2 s if it shares nothing, and only goes further back with its viewer |
| The stream stayed open until the page had glided up to a viewer that began at its neighbors' delay | A joining viewer plays at 0.7 s at most. The page's buffer hides its stalls |
| The viewer's 560 kB took a line of 2 to 7 Mbit/s from the stream, whose TCP window was small. The page took that for a narrow downlink, dropped its buffer and reconnected through a queue of 1 s | The files wait for a buffer of 0.9 s. Nothing is measured while they load. A line that cannot carry the rung twice gets a lower one first |
| After a cut or a pause, the stream began with a keyframe that was born after the fault's end | The page asks for one up to 3.3 s old (`age_ms`). The mesh's keyframe waits until it is 2 s old |
| In a long cut, the backoff grew to 8 s | It counts from the request, if that was never answered. Tries are spread evenly |
| After a pause, the page played what it held at an age of 5.4 s, which alone loses more than 3 s | After a freeze, nothing older than 3.5 s is played |
| A page that was 4 s behind glided back for 15 s | Beyond 2.9 s it jumps as soon as it holds enough |
| A first clock frame that came late made the picture jump when the next corrected it | Pacing follows an edge's clock at 1% |

| Step | Bad minutes | Broke promise 3, in 1,000 viewers | Played behind, p50 |
| --- | --- | --- | --- |
| Before | 4.2%, of which 0.9 from narrowed downlinks | 9, of which 4 were narrowed | 1.55 s |
| The delay's rules, and the older keyframe after a fault | 2.9% | 14 | 1.77 s |
| No narrowing in the event from here on. The files wait, and are not measured | 1.2% | 5 | 1.71 s |
| An older first keyframe | 0.9% | 6 | 1.80 s |
| The rules for freezes, retries and narrow lines | 0.5% | 1.5 | 1.80 s |

The click to the picture stayed at 0.89 / 1.6 / 2.2 s. Servers sent 80% of the bytes played in place of 75%: in so small an event, the roots of four edges are most of that.
The rules within a row were not measured apart.

## Wrong guesses

- We expected gaps in a settled mesh to be the main cause. They were a twentieth of the bad minutes. A joiner's first 20 s were over half.
- A request that TCP got through at its third try, after 3 s, was useless. Its clock left the video's age in doubt by as much, so the page dropped the very keyframe that it had asked for.
- Halving every reading of the downlink before the handover sent distant pages with wide lines to the lowest rung, since slow start looks like a line of 3.5 Mbit/s.
