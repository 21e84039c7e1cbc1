# A successor published old frames again across a gap

**How it showed.** In one of 2,000 schedules (simulated), a successor's input had a gap of 9 s just at the splice. It published the 0.2 s before that gap again, as new, and the export then had frames out of order and lacked others.
In a harsh one, the gap was its predecessor's. The splice was recorded as exact, and so the kept input for the gap was left out of an export that succeeded.

**Cause.** A successor that goes on between keyframes steps back by 0.2 s, and looked only at those bytes.

**Fix.** It does not step back if its input has a break at the splice, or if the segment that it would go on from is not just before those bytes in its own input.

**Test.** `Failover.ASuccessorDoesNotPublishAgain...`, `Splicing.DoesNotStepBackToWhereTheirsHasAGap`.

**Found by** the failover simulator. **Cost.** None.
