# Six faults between the stream and the mesh

## A brief 404

Any 404 meant a site without a stream, and was shunned for 30 to 90 s. After a load balancer had answered 404 for 2 s, a real Chromium had no picture for 17 s.
Now a 404 from a server that has served this page is an outage like any other, and the picture was back after 2.7 s. A joiner can meet the same 2 s, and cannot tell them from a static host.
So there the wait doubles from 250 ms up to the minute. That costs a static host up to ten requests from a page that has no other server.

## Only "Joining"

A page named no cause for 8 s, and promise 4 allows 4. A notice in `story.js` would not have helped a page that is cut off inside its HTML. So the markup now comes before the script,
and the page's first script shows the notice 3.5 s after the click. The first 14 kB suffice, even uncompressed.

## `page_ladder_mesh`, which had failed 2 of 10 runs

It found an HTTP stream still open, and had been changed to wait 40 s for its end. In 30 traced runs of the old page **the failure did not come again**: the stream closed within 2.1 s each time.
But the traces showed something else. With `--delay-ms 3000` a new viewer starts as little as 0.5 s behind, and glides back at 8%. The page came forward to meet it, and then glided back beside it, for half a minute.

The two then have no margin, and the same pace. If the viewer falls back by a step while the stream is open, the page cannot catch up until both have settled, and takes the video twice for up to 20 s.
On virtual time a hiccup of 150 ms does that. It is the likely cause, since the test asked in the middle of that glide, but it is not proven. The page now waits for its viewer at the event's delay,
which also keeps it from playing over 1.5 s early. The test allows 6 s for the handover, and then demands again that no stream is open.

## A restarted edge has no past

Sixteen pages and one of two edges return from a cut together. Simulated, in viewers who broke promise 3:

| | A cut of 11.3 s, 12 seeds | Cuts of 5 to 14 s, 48 seeds |
| --- | --- | --- |
| Before | 55 | |
| The new edge refuses a page that `resumes` | 11 | |
| and the page takes a refusal for its line's return | 13 | |
| The edge also refuses before a tracker has listed it, without the page's rule | 0 | 11 |
| **Both** | **0** | **1** |
| and the page keeps requests that are under 0.9 s old, in place of 0.3 | | 1 |
| and it also asks again when its viewer plays again | 1 | 1 |

We expected the page's rule to mend the rest, and on the first scenario it did nothing. The traces showed pages that the new edge *served*, 0.4 s after its start, when it knew of no other edge yet.
The page's rule shows only when the cut's length varies: the request to the live edge was lost, and the page waited up to 2.8 s for it. The last two rows gained nothing, and were left out. The one that remains is not traced.

On real processes, three runs with three cores to themselves kept every promise. Four runs that shared those cores with other work, at a machine's load of over 100, failed for 7 to 16 pages.
There the pages stood for 0.3 s at a time, and an answer took 0.75 s or more. Two of four pages that were traced had given up a request that was 0.4 to 0.8 s old, and asked again. That limit of 0.3 s should follow the measured time of an answer.

## Two stories that the move to one copy tipped

Both are chaotic. Each was first counted on fresh seeds, and then traced (all simulated).

**A downlink falls behind a long queue.** Of 90 random moments, 8 broke promise 3 before the move, and 7 after. In the story's case the page closed its stream for a viewer that had played for a second, on a line that was still full, with holes ahead.

| | Broken, of 90 | Frozen share | The story |
| --- | --- | --- | --- |
| After the move | 7 | 0.79% | fails |
| No handover to a mesh that plays over 2.85 s behind | 8 | 0.85% | fails: the viewer had hurried |
| **No handover to a viewer that has failed, while the line is still full** | 7 | 0.68% | holds |

So this mends one way to fail, and leaves the rate. In the two others that were traced, the stream and the mesh crowd each other out of the line.

**A crowd at a full edge.** Of 30 seeds, 1 had a viewer under 99% before the move, and 3 after. In the story's case the edge got one segment 1.6 s late, and had given it up for its streams after 1.5 s.

- The page skipped to the next keyframe 0.2 s before its viewer brought the segment. It had always waited for an edge to fill the mesh's gap, and now does the reverse too. That saved the pages whose viewer ran: 56 missed segments in place of 84.
- An edge's patience of 2.5 s saved the rest, but delays the picture after every true loss. Nothing behind a gap is of use before the next keyframe, so the 1.5 s now count from that keyframe.

In the other two seeds the edge's uplink is overloaded, and it drops a stream that has fallen behind. That is still open.

**The bound of 6 s on `page_ladder_mesh`'s handover was taken out again.** It failed in a full run of CI, so the cause above is not the only one.
The test is that of 2f768ab7 again, which passed 8 of 8 runs on a quiet machine. The fault is open.
