# `watch` served old video, and HLS hid a break and missed the end

**How it showed.** A player that read `live.ts` at half the pace was handed video 21 s old. An encoder's quick reconnect had no `EXT-X-DISCONTINUITY`. HLS players lacked the last 30 to 60 pictures.

**Cause.** The queue to a player was bounded by count, not by age. HLS guessed breaks from silences. The relay exited with its last segment.

**Fix.** A player is dropped when its next segment is 6 s old. HLS looks at the timestamps. A relay that has served HLS in the last 15 s stays for its playlist's length after the end.

**Test.** `FeedTest.APlayerMayLagOnlyUntilItsVideoIsSixSecondsOld`, `ServerTest.AClientThatLagsGetsNothingThatHasGrownOld`, `Hls.TimestampsThatStartAfreshAreADiscontinuity`, and in `product.hls` "a player that is some chunks behind gets the event's last picture".

**Found by** an outside review.

**Cost.** A slow player must reconnect. Such a relay exits eight chunks later. What a player has already taken, or the kernel holds for it, is beyond us.
