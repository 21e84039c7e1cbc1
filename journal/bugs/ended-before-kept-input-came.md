# "Ended" was shown while kept input was still being copied

**How it showed.** The origin's input had gaps that its standby had kept. An export just after "Ended" succeeded without those frames, which came 15 s later.

**Cause.** The word waited for the copies of segments, but not for those of kept input.

**Fix.** It waits for all that the origin stays for.

**Test.** None of the project's own. The tester's script showed it.

**Found by** an independent tester.

**Cost.** The word comes later by as long as that copy takes.
