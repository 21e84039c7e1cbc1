# SIGTERM of the primary stopped the picture for longer than a crash

**Found by** the check of the edges.

**How it showed.** The picture stood for up to 4 s. On a busy machine the takeover came after 0.9 to 1.6 s, and after 0.55 s for SIGKILL.

**Cause.** The origin said goodbye. Roots poll the trackers only while their origin is a silent neighbor, and a standby acts on silence only once a viewer has called it.

**Fix.** A primary leaves without a goodbye, so a stop takes the path of a crash.

**Not chosen.** A switchover before the exit would lose no frame, but would have to share the 2 s of a stop with saving the input.

**Test.** `Stop.APrimaryLeavesInSilence…`.
