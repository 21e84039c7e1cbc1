# Pages waited, or backed off, while they could still have played

**Found by.** The check of the arena and of promise 3, and the traces of a sweep with edges.

**How it showed.** After a cut of 22 to 26 s, 12 of 108 simulated pages missed a keyframe interval. A page whose viewer lacked one packet stood for 4 s and skipped, beside an edge that had it.

**Cause.**

- Requests that went unanswered in the page's own cut raised its backoff to 12 s.
- A hole looked like a pause of the encoder, for which a page waits up to 6 s, so that not all ask at once.
- A second edge that was asked before the first picture began at a later keyframe.
- The splicer waited only 1 s for a gap that a slow stream was filling.
- The real page never noted that it had been served, so it waited 4 s for an answer where the lab's waited 2.8 s.

**Fix.** Silence raises the backoff to 1.5 s at most, and the page asks at once when any host is heard again. The viewer reports a hole that lies 2.2 s behind its newest video, and the page then opens the stream.
A request continues what is queued, played or not. A gap has until its deadline while the stream flows. The 12 became 0.

**Cost.** A page without a stream calls a dead edge about once a second.

**Test.** `Pages.DoNotBackOffInTheirOwnCut`, and `product.page_buffer`.
