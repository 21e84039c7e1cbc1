# The page played Opus without sound

**How it showed.** With sound in Opus, a page with WebCodecs showed the picture, said "Live", and was silent.

**Cause.** Opus has no stream type of its own, so the page's demuxer took the stream for one without sound.

**Fix.** It reads the registration descriptor, and leaves such a stream to mpegts.js, like other codecs.

**Test.** In `product.true_picture`, "sound in Opus is heard", which failed without the fix.

**Found by** an independent tester, reading the code.

**Cost.** Such a stream plays through the slower player.
