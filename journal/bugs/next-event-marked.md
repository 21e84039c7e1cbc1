# The next event's export failed if only one server was started for it

**How it showed.** After a rehearsal and End, the final was run on one server. Its whole export failed as "marked as incomplete".

**Cause.** Only the very first term counted as an event's beginning. Any other began with a break, which a partner must vouch for.

**Fix.** So does a term that follows an end which etcd has recorded, and which this disk has.

**Test.** `End.LeavesTheNextEventUnmarked...`.

**Found by** an independent tester. **Cost.** None.
