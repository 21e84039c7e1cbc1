# Pages overfilled their own downlinks

**Found by.** The check of the arena and of promise 3. It caused 63% of the violations in a sweep with edges.

**How it showed.** With ample edges and no fault, phones whose line carried the stream 1.4 to 1.8 times fell 4.7 s behind and skipped. So did joiners of a ladder on lines of 2 to 5 times the lowest rung.

**Cause.** Nothing kept one budget for the downlink.

- The stream closed only once the mesh had proved itself, and both together need 2.3 times the bitrate.
- A joiner began in the base rung, with 2.25 s of backlog, and its viewer entered that rung even after the page had stepped down.
- The page took the silence of its own full line for a dead edge, and asked another, which sent a second backlog.
- When a line narrowed, the page opened the stream in the rung that its viewer was just leaving.

**Fix.** In `web/stream` and `lab/sim/web`:

- With edges, a page begins in the lowest rung, and gives its viewer time to take over before it climbs.
- If they fill the line and the buffer runs low, it stops the viewer, or the download of its code. It tries again after 60 s, then 120 s, and so on.
- It asks no second edge within 1.5 s of a full line.
- It asks for no rung above its viewer's ceiling.

| Violations, simulated, on fresh seeds | Before | After | Mean kbit/s |
| --- | --- | --- | --- |
| 32 phones on modest lines | 19 | 0 | one quality |
| 96 joiners of a ladder on narrow lines | 19 | 0 | 1,000 to 1,258 |
| One page, whose line falls from 40 to 1.5 Mbit/s at 32 moments (these were used for the fix) | 8 | 2 | |

**A wrong step.** Without the last rule, the other three made the narrowing worse, 9 of 32: the stream came in 1080p, filled the line, and the page let go of a viewer that was doing well.

**Found by the check of this fix,** in Chromium. A page whose mesh answered but never carried stayed in the lowest rung, so that wait now ends after 6 s. A page that had let its viewer go stayed black when its edges lost their feed, so 3 s without a picture now end the rest.
Still open: a page that has stopped the download of the viewer's code cannot get it if the page's own site then dies with all edges.

**Cost.** The first seconds are in the lowest rung. A page without UDP climbs one rung in 8 s. In a short, crowded event the mean bitrate fell from 1,129 to 763 kbit/s.

**Test.** `Pages.OnAModestLine…`, `Pages.OnNarrowLines…`, `StepDown.BehindALongQueue…`, and `product.page_buffer` for the real page.
