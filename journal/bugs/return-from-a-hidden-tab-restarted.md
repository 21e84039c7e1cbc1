# A page that returned from a hidden tab started afresh

**Found by** the check of the watchdog, which had brought it in.

**How it showed.** With keyframes 8 s apart, a page that was shown again just after one dropped its viewer and its player, and lost 1.7 s of audio.

**Cause.** The rung `audio` marks its switch points as keyframes, and the watchdog gives a keyframe 6 s to be shown.

**Fix.** Those no longer count, live or in rewind. The 12 s for other video would still be less than a keyframe interval of 8.3 s and a delay of 5 s, so a page in that rung waits 24 s. Excusing it altogether was rejected, since nothing would then free a page that is stuck there.

**Test.** `product.page_rungs` and `product.page_end`. In Chromium the same return restarted the page before, and now has its picture after 9.5 s with no silence.
