# A script's sleep was added to the event

**How it showed.** After `sleep 20; exec mixcast broadcast ...`, with the encoder already sending, `archive events` said that a show of 6 s had begun 20 s earlier and lasted 27 s (1 of 2 runs).

**Cause.** Input that waits at the origin's first look is dated from the start of the process, which `exec` does not reset.

**Fix.** It is no older than the pipe that `broadcast` opened for it. Stdin is dated as before: it may really have waited through the script, and old pictures must not pass for live.

**Test.** In `product.held_up`, "input is no older than its source...".

**Found by** a developer.

**Cost.** None known.
