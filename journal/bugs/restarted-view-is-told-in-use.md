# A `view` that is restarted between events is told that its ticket is in use (open)

**Found by** the check of the clients and connectors.

**How it showed.** It was started 2 s after each exit, and was refused after 6 of 7 Ends. It played within 6 s of each Begin.

**Cause.** Not traced. Each start may count as a change of holder, although it gets no video.

**Fix.** None; there was no time.

**Test.** None yet.
