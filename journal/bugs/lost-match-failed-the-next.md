# A match that was lost with its only disk failed the export of the next

**Found by** the check of the operator's tools.

**How it showed.** Match 2 ran while the standby was stopped, and the primary's disk was then replaced. Match 3 was whole, and its export named 17 s as missing.

**Cause.** Only an empty disk took etcd's word that the last event had ended. An old disk linked the new run to a missing segment without saying so.

**Fix.** Any disk takes that word.

**Test.** `Terms.AnOldDiskKnowsOfALaterEventsEndToo`.
