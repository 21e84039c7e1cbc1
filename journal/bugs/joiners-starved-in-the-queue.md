# An edge answered joiners with 200, and then starved them

**Found by** a check of clients' records against the promises, on real processes. No release had it.

**How it showed.** Eight fans joined an edge as 40 pages of a dead one came over. The joiners got neither video nor a leave for 4.4 to 6 s. One that had begun lost 13 segments in mid-stream.

**Cause.** A stream's wait was judged once, at its admission. Every later page that returned was then put before it, even if it had begun.

**Fix.** A greater need passes only a stream that has not begun, and only until that has waited as long as it could have been asked to. The newcomer's own wait counts all that it cannot pass, so the edge refuses it in time.
A joiner thus waits 2.7 s at most.

**Tests.** `StreamBacklogs.NobodyPassesOneThatHasBegun`, `StreamBacklogs.AJoinerHasItsTurnThoughOthersNeverStopReturning`. The real case holds (one run).

**Cost.** In such a rush, some pages that return are refused a little sooner. That was not measured.
