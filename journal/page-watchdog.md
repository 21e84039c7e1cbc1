# One rule for a page without a picture

**The problem.** One check of the clients found six ways in which a page had no picture for good, though video came or could have come. Each had its own cause, so others are likely.

**The rule** is in `web/watchdog.js`. It sees only what arrives, what the site says, and whether the picture moves. When it fires, the page replaces its supply, viewer and player. The gate stays, so no moment is shown twice.

| Option | Why not |
| --- | --- |
| Reload the page | It loses the gate, the permission to play sound and full screen, and needs the page's site, which may be what has died. |
| Fire after any 6 s without a picture | Every pause of the encoder would make the whole audience join again at once. |
| Fire after 6 s of any video | With keyframes 8.3 s apart, a healthy page waits longer than that after a hole. |
| Infer "on offer" from `open` and `interrupted` | Those read the same on the air, before the show, and 15 minutes into a break. So `event.json` now has `on_air`. |

None of these was built: each fails on a plain case. The patience is 6 s from a keyframe, after which that can no longer be shown, and 12 s on weaker evidence.

**Cost.** A stream that the browser cannot play makes it join again, after 6 s at first and every 96 s in the end. The page of `mixcast watch` has no such rule, since its viewer is another program.
