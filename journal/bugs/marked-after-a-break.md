# A takeover just after a break in the input fails whole exports

**How it showed.** A show was left without End. The next day the origin was killed 3 s into the next. The standby's health had said 200, but all its exports failed, with every frame there. Killed at 7 s, they succeeded.

**Cause.** To a standby, a break in the input looks like a stretch that it lacks, so it marks its archive. The mark goes only after some seconds of being level, and then nobody is left to be level with.

**Open.** No fix was tried: a shorter wait would rest on offers that are older than the copies, and could let a real hole pass. The mark goes when the partner is back.

**Test.** `KnownIssue.ATakeoverJustAfterABreakInTheInputLeavesTheMark` is expected to fail.

**Found by** an independent tester. **Cost.** None.
