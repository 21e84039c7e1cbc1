# An event had another number on the standby, or was merged with the next

**How it showed.** After a prune, `--event 2` was the semifinal on one server and the final on the other. And when a standby that had missed a term ran a show alone, `--event last` gave that show and the one before it.

**Cause.** Only the writer of a server's own segments noted a long break. The list of events took numbers to rise with time.

**Fix.** Either writer looks the earlier segment up, and `archive prune` first notes every break. An event ends where the numbers leave its range either way, and events are counted as they were held.

**Test.** `Proof.APruneMovesNoNumberOnAStandby*` and `Proof.EventsAreNumberedInTheOrder*`.

**Found by.** An independent tester.

**Cost.** `archive prune` reads the whole archive. A writer that has been idle for 30 minutes reads one chunk, of at most 16 MB, before its first commit. Not measured.
