# A page lost a second when its edge died

**Problem.** In one run of CI, `product.page_ladder_faults` lost 27 pictures, the first second after the edge's death, at `--delay-ms 3000`. In another, a page kept its HTTP stream for over 6 s after it played from the mesh.

**Neither came again on real processes**: 32 of 32 runs passed at a load of 25 to 40. Four traced runs on four cores showed freezes, but the encoder was starved too. In the clean traces the backup edge took over within 0.45 s, and no stream was opened.
So the search went on in the simulator, without a backup: two pages, three edges of which two die, and 44 moments from 3 to 24.5 s after the start. That found the faults below. Which of them CI met is not known.

| Fault | Rule |
| --- | --- |
| With a fixed delay, a viewer that began behind the page glided back at the page's own pace, and so never came first. In another rung it never took over: 22 s in one trace | Behind a page's buffer the viewer keeps to the page's bounds, in step too: 0.7 s until it has taken over, and then just ahead of the page |
| The page followed the mesh into another rung at a keyframe, though the viewer had failed and held only a part of that interval. The rest was skipped, 17 to 27 pictures | Beside a failing viewer the page keeps to the rung that reaches further. If it is stranded all the same, it requests the stream again in its own rung |
| A silent edge got all of the buffer but 450 ms, and a hole all but what was left of 2.2 s | The stream gets half of the buffer, or eight round trips. A hole is given up 0.9 s before it is due |
| A viewer that flickered between stuck and not opened and closed two requests each time | It must have been sound for a second, even while no edge serves |
| A return of the line gave up requests that were 300 ms old | One and a half times the last answer's time |
| A page on a narrow line forgot that after each cut, and fetched the viewer's code beside its backlog | Its rest from the mesh is only interrupted while no video comes |

Events of 44 in which a page missed or froze (simulated):

| Round trip | Fixed 3 s, before | After | Own delay, before | After, at [2.5 s](../deeper-buffer.md) |
| --- | --- | --- | --- | --- |
| 80 ms | 1 | 0 | 14 | 2 |
| 160 ms | 3 | 1 | 24 | 3 |

The last column's are short stalls of pages that were under 15 s old, and had not reached their delay.

## Wrong guesses

- **Wait out silences for 40% of the buffer**, since most are hiccups: 13 of 44 at 160 ms, in place of 2. For a page without a backup, the early request is all the slack that there is.
- **Always prefer the stream's keyframe beside a failing viewer.** It may be the last that a dead stream left. Up to 134 segments were missed.
- **Forget the mesh's keyframe, and change nothing else.** The page then waited for the mesh to pause before it played the edge's, and stood for 3 s.
- **Let the viewer hold all of a fixed delay.** At a load of 65 to 90, 4 of 6 runs of the test then froze for 0.2 to 0.6 s, though none lost a picture; the programs from before passed 2 of 2. The cause was not traced. Since a held-up worker would do that, the page now keeps what it has beyond 2.5 s. One run has passed since.
