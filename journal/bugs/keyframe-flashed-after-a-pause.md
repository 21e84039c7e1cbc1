# After a pause, the page could show an old keyframe for a moment

**How it showed.** Without WebCodecs, `product.true_picture` once saw the stream's first picture again after pause and play. Some 2,000 more pauses did not repeat that.

**Cause.** The player showed its `<video>` as soon as the seek past the repeated part had ended. On a busy machine, Chromium still held an old picture at that moment in 1 of 304 seeks.

**Fix.** It stays hidden until the browser says that it has the picture that was sought, or has played 0.3 s since the last seek.
With a first version, in which a further jump counted as playing, an old picture was still visible at the end of 3 of 301 seeks. That this was the reason is a guess.

**Test.** `product.player_parts`: "a <video> stays hidden after a seek..." fails without it.

**Found by** the project's own test. **Cost.** After a pause or a break, the picture can come up to 0.3 s after the sound.
