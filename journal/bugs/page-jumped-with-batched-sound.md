# The page jumped once a second if sound came in batches

**How it showed.** With FFmpeg's default muxer and quiet sound, a page without WebCodecs lost 13 to 16 s of picture in 40 s, under "Live".

**Cause.** The buffer ends where the sound ends, so it swings by a batch of 350 ms. The player jumped at its peaks, and ran dry at its troughs.

**Fix.** It judges by the least that the buffer held in the last second.

**Test.** In `product.true_picture`, "sound that comes in batches...": 9 jumps in 15 s without the fix.

**Found by.** An independent tester.

**Cost.** Such a stream plays later, by up to a batch. Not measured.
