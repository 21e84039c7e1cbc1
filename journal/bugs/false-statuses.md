# `/healthz` and the advice said false things

**How it showed.** With sound but no picture `/healthz` was 200. A slow disk was "waiting for video from the encoder". After the end, the
main loop was "stuck", and `doctor` and `watch` found no tracker. PCM sound in a file went unheard without a word.

**Cause.** Any segment counted as video, and only once it was stored. The tracker and the reports stopped with the origin.

**Fix.** A `Holdup` names why input that comes is not published: the disk, the wait for a number, or 5 s without a picture. `broadcast`
keeps its tracker after the end. Sound of no known kind is a warning.

**Test.** `tests/product/truth_test.mjs`, one story for each.

**Found by.** An outside review.

**Cost.** While `broadcast` stays up after the end, `watch` and relays exit instead of waiting for its next event.

All four stories have been seen to fail with the programs of 4699904.
