# What the page uploads, and what it says

Found by using the page as a fan does. Each has a test that fails on the programs of 2f768ab7.

## The clock of rewind

**Problem.** A page that was opened in an encoder's break showed 2:50 at a true 3:42, and *Back 10 seconds* went back 118 s. A head has the time of the last keyframe, and the page took that for now.
The other way round, a page whose buttons had faded fetched no head, and in a break took its stale one for the end of the video.

| Option | Verdict |
| --- | --- |
| Put the server's time into the head | Every head would differ, and an edge that has lost the origin serves an old one all the same. |
| Fetch heads all the time, or at each break | The whole audience asks, and at a break all at once. |
| Believe a head once one has moved on | Wrong by reading: the first step after a break can be to the last keyframe before it, which was held back for 0.5 s. |
| **Believe it after two steps with no break between them** | Three heads for each joiner in place of one. A known clock outlasts any break, but not a sleep. |

In a break the timeline's end now stands where the live video stopped, by the page's own clock. So a seek needs no fresh head, and the special case for a step back in a break is gone.

## Uploading

The default was read once, at the start. Now one class derives the switch from the stored choice and the connection, whenever either changes.
A remembered yes from the sofa used to hold on the train. It now holds on a metered line only if it was given on one. Safari and Firefox do not tell the line's kind.

A page that is paused for 10 s leaves the mesh, whether or not it shares. That costs the mesh its upload, and the fan a new join: 0.6 s with keyframes 1 s apart, and 3 s with 4 s (once each).
A page that shows the past goes on sharing, as the guide has always said, but now shows what it sends.

## HLS when all servers are gone

A page that had once connected never tried HLS, since it could not tell dead servers from its own dead line. A playlist that has grown between two requests settles that: the line works, and the site has video that the page lacks.
A fallback that has died with the origin is thus never played, nor are its last seconds shown twice. Pages ask no fallback in a break that their site confirms.

Without fallbacks, a page that no server has answered tries its own site's HLS. One that was told "full" does not, since nothing admits HLS players.
Firefox has no HLS of its own. If the event has a fallback, it fetches hls.js behind its first picture, while the page's site still lives.

## The component's states

Logging every `statechange` through a whole event showed where the false ones came from. A page that opened after the End said "waiting" until its site had answered, and then "interrupted" for one call, since it drew the answer before acting on it.
A page that came back from a rest called its wait for a keyframe "interrupted". A false "rewound" was not seen. By reading, it could show between the End, or the next event, and the next head; both are closed.
A frame that reloads with a place to go to still shows live for a moment, and says so.
