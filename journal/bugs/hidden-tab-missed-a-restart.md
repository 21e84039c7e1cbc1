# A hidden tab missed an encoder's restart, and lost its sound or picture

**Found by** the check of the clients.

**How it showed.** A page in the rung `audio` was silent after a restart, or had no picture once it was shown, for as long as the encoder had run.

**Cause.** Only pictures revealed that timestamps had begun afresh.

**Fix.** While there are no pictures, a jump in the audio ends the stream, and so does a first picture that is far from the audio.

**Test.** `product.page_frames`.
