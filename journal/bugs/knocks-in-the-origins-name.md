# Forged knocks made any viewer ask its trackers twelve times a second

**How it showed.** In a unit test, a viewer sent 126 requests in 10 s, not 5. So a stranger could have had a whole audience flood the trackers.

**Cause.** A replaced origin knocks at its neighbors, so that they ask for the new one. The knock has only its id, which is public, and every viewer heeded it.

**Fix.** Only a viewer with a link to the origin heeds it, and only in an event with a standby. Those few can still be made to ask, as often as they do at any takeover.

**Test.** `Knock.InTheOriginsName...`, which was seen to fail.

**Found by.** An independent reviewer, by reading.

**Cost.** None known. Four simulated events gave the same reports as before.
