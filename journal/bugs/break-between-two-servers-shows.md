# Lone shows on alternating servers lose a number

**How it showed.** With `--keep-mb`, A ran a show alone that nobody ended, and B the next. Once they had met and retention had taken A's show, `--event 3` succeeded with the fourth.

**Cause.** A break is noted after the segment that the next run names. B had not heard of A's show, so no run names its last segment. Only `archive prune` looks for such breaks before it removes anything.

**Open.** No fix was tried for this case. [Noting breaks in retention](true-breaks-were-not-counted.md) was tried for another and did not cover it. A wrong note is copied, and counts for good.

**Test.** `Straying.LoneShowsOnAlternatingServersKeepTheirNumbers` is expected to fail.

**Found by** an independent tester. **Cost.** None.
