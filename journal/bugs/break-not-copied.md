# A standby that came after a prune numbered the events differently

**How it showed.** Show 1 was not ended, and was pruned during show 2. A standby that then got a new disk had show 2 as event 1.

**Cause.** The archive's writer noted the break, but the copier offered only the notes that it had read at its start.

**Fix.** It reads the breaks with the floors, when it finds segments gone.

**Test.** `Notes.ABreakIsOffered...` fails without it. Both of the tester's cases pass.

**Found by** an independent tester. **Cost.** None.
