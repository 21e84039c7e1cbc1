# On a pair, a lost end note merged two events

**How it showed.** With the rehearsal's `.end` file gone, `--event last` gave the rehearsal and the final, and succeeded.

**Cause.** A lone origin's next first segment stands in for that note. A term's first did not.

**Fix.** It has a joint that says so.

**Test.** `Notes.TheNextEventsFirstSegmentTellsOfAnEndToo`.

**Found by** an independent tester.

**Cost.** A new value of the joint, in chunks and copies.
