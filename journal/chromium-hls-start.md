# Chromium's HLS player gives up at the start

**Problem.** `product.hls_ladder` failed once in four runs on a busy machine, with `DEMUXER_ERROR_COULD_NOT_PARSE`.

**Wrong guesses.** A new edge's first chunk lacks its tables or its audio; a rung's playlist answers 503 after the master has named it.
A recording proxy showed only status 200, and the recorded chunks played when they were served again.

**Cause.** 5 of 278 starts failed behind that proxy. Chromium's media log says "Segment queue never had any data".
Chromium fetches chunks while its decoder starts. If none is left by then, it takes the start for a long pause, reloads the playlist, and quits unless there is a new chunk.
So the fault needs a network that fetches three chunks sooner than a decoder starts, and the playlist keeps to RFC 8216.

| Option | Result |
| --- | --- |
| The server holds a conditional request until the playlist has grown | Not built. Playlists could no longer be cached for a second, which a CDN needs. |
| The player tries again after an error | The watch page does that already, after 3 s. In the test it would hide real errors. |
| The test's network delivers a reload only when the playlist has grown | Chosen. Every assertion stays. With the race forced, by calling `play()` after the third chunk, 4 of 4 runs fail without it and 4 of 4 pass with it. |

A bare `<video>` on a fast network still has the fault, and docs/hls.md lists it.
