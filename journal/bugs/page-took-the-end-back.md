# The page took "The event has ended" back, and hid the last pictures

**How it showed.** After the end it flickered to "Joining the stream", and with `--exit-at-end` it stayed wrong in 3 of 10 runs. With "Fewer glitches" the last 1.5 s played behind the curtain.

**Cause.** [An earlier fix](page-false-words.md) has the page join again for the next event. That viewer got the ended event's last segments, and `event.json` called the tunnel open for 7 s more, which passed for a new event.

**Fix.** `event.json` says "closed" once the end is stored, and the page waits 6 s before it joins again. The curtain falls when the picture has stopped. That made the page of `watch` say "Offline" if the program exited first, so it now remembers the end.

**Test.** In `product.true_picture`, "the page shows the last pictures..." and "the page of `watch` says...".

**Found by.** An independent tester.

**Cost.** "Ended" comes a second later.
