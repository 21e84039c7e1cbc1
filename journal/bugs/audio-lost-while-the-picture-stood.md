# A page lost the audio while only the encoder's picture had stopped

**Found by** the check of the clients.

**How it showed.** Both players fell silent after about 4 s. After 8 s the page blamed the browser, and after 12 s it started afresh, and waited for a keyframe.

**Cause.** There were four, each hidden behind the last.

1. Audio was measured against the last picture, so it seemed to drift, and was moved back by 3.5 s again and again.
2. Media Source plays only where every track has data.
3. The page took the audio's segments for video that it could not show.
4. The origin closed every rung of a ladder, and the mesh's viewers then played nothing. With only the first three mended, a page lost 1.7 to 3.4 s, and went over to HTTP.

**Fix.** `FrameReader` knows that the pictures have stopped once audio has gone on for 2 s, both by its timestamps and by its births. One clock alone would mistake a batch or a stall for it. Media Source then gets a stream without video, until the next keyframe. The watchdog still acts if the site says `on_air`. A rung closes only when it lacks 2 s of video that another rung has had.

**Cost.** Media Source is silent for 0.4 to 0.9 s at the change, and shows black in place of the last picture. A page that joins meanwhile has no audio until a keyframe, as before.

**Test.** `product.page_sound`, `product.page_frames`, `product.page_end`.

**Wrong guess.** The test's probes went dead after the return, and we blamed Chromium. In fact the watchdog's patience had run out meanwhile, so it replaced the player between the first picture's arrival and its showing. The patience now begins anew.
