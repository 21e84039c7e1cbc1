# An event had another number on the standby

**How it showed.** After a prune, `--event 2` was the semifinal on one server and the final on the other.

**Cause.** Only the writer of a server's own segments noted a long break.

**Fix.** Either writer looks the earlier segment up, and `archive prune` first notes every break.

**Test.** `Proof.APruneMovesNoNumberOnAStandby*`.

**Found by** an independent tester.

**Cost.** `archive prune` reads the whole archive. A writer that has been idle for 30 minutes reads one chunk, of at most 16 MB, before its first commit. Not measured.
