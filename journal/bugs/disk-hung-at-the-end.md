# An origin whose disk hung just before the input ended was never replaced

**How it showed.** Neither server nor any viewer exited.

**Cause.** A standby whose input had ended counted as one without input, and so replaced nobody.

**Fix.** It replaces an origin whose disk hangs, and publishes the rest and the end.

**Test.** `End.IsPublishedByTheStandbyIfTheOriginsDiskHangsJustBefore`.

**Found by** an independent tester. **Cost.** None.
