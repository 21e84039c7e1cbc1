# The page showed video twice, or over 6 s old

**How it showed.** Pause and play showed up to 6.6 s again, and a move from the WebSocket to the mesh 2.6 s. "Fewer glitches" at `--delay-ms 5500` played 6.3 to 7.1 s behind. After a laptop's sleep, pictures were 24 s old.

**Cause.** Each stream to the player begins at the last keyframe, and the player took all of it as due now. The reserve ignored the viewer's delay. `performance.now()` stands still in sleep.

**Fix.** Each segment comes with its number and age. One gate (`web/player/gate.js`) outlasts streams, viewers and players; what is repeated or too old is decoded, but neither drawn nor heard. A `<video>` stays hidden until it has been wound past that. The reserve shrinks with the delay, and the clock counts sleep (`web/time.js`).
At first the gate blacked the page out at `--delay-ms 5500`, as a second tester found: players need up to a second. So a page's viewer now plays at most 5 s behind
(`Playback.LeavesItsPlayerRoomAtTheLongestDelay`).

**Test.** `product.true_picture`: "pause and play never goes back", and "fewer glitches does not take the longest delay past 6 s". `product.page_parts` has the change of viewer and the sleep.

**Found by** an outside review.

**Cost.** At delays over 5 s, the page and `watch` hand video to their players up to 0.5 s before `view` does. `unbroken.ts` and `preview.ts`, which only our pages read, have a label of 24 bytes before each segment. A wall clock that is set forward counts as a sleep, and cost 5.7 s of picture (one run, with a tracker up). The time to resume was not measured.
