# WebSockets took the open files that the archive needs

**How it showed.** WebSockets from eight addresses made `broadcast` exit with "Too many open files".

**Cause.** A WebSocket that was paused for talking too much slept on a timer of its own. Giving way did not wake it, so it kept its socket
outside the table.

**Fix.** It sleeps on its place's bell. Every role also raises its limit on open files to the hard one.

**Test.** `WebSocket.OneThatHasGivenWayIsGoneWhateverItHasSent`, which now bounds the peak.

**Found by.** An outside review.

**Cost.** Not measured.
