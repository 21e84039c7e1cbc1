# A partner's good copy replaced damage only at the next start

**Showed.** A segment that rotted or was deleted on a running server stayed missing there, and its export failed, until that server was restarted.
If the partner was pruned or lost meanwhile, it was gone.

**Cause.** Only a start read the archive. And a partner never sent a segment twice on one link, even if the server had stopped claiming it.

**Fix.** A server with partners reads 512 segments back every 10 s, in turn, and stops claiming those that it cannot read. A partner sends again what is no longer claimed.

**Test.** `Scrubbing.*`.

**Found by.** A developer, by reading.

**Cost.** Up to about 40 MB are read every 10 s (computed). A round takes somewhat over half as long as the archive plays, and longer while an event adds to it.
