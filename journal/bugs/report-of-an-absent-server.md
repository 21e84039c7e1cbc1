# An absent server's report passed for whole

**Symptom.** A server of a pair that was stopped or frozen over the End answered 200 with 89 of 349 played seconds. One with an empty disk had 181 of 471, and one that had missed the event had no viewers at all.
After 10 s down, `viewer_s` was less than `played_s`.

**Cause.** Each server keeps its own report from the edges' running totals. Those make up for a gap inside an event, but not for its start or its end, since the totals do not know events.

**Fix.** The report has `complete`. It is false if a server was first heard with viewers who had played for some time, or if the next event came and this server had not been there for the last 5 s before the End. `viewer_s` is at least the time played and stalled.

**Not chosen.** Comparing the server's presence with the event's times would rest on two clocks. Copying the partner's report would give the whole from either server, but needs a message between partners, and a rule for two halves.

**Tests.** `EventReport.AServerThatComesAfter…`, `OfAPastEventIsComplete…` and `ViewersTimeIncludes…`.
