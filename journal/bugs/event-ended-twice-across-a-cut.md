# A standby that reached only etcd ended the event again

**How it showed.** With the link between the servers cut, End was pressed on the standby, or its input ended 3 s later. It took a term, published all since the cut again, and stored a second end.
`export --event last` then succeeded with only that part. And a standby that had written the end itself took that for the origin's word, and noted no open term.

**Cause.** etcd's record did not say whether the holder had seen the end, or stored it. And every stored end was a border between events.

**Fix.** The record says both, and nobody stands after a stored end unless its input goes on. In an export, an end is no border if a later term went on from before it, with input from before it, or exactly from its last segment.
A standby that is about to give up on the copies stays if its partner comes back.

**Test.** `End.ThatTheOriginHasStored...`, `End.ThatOnlyAStandbyHasWritten...`, `Overrunning.AServerThatMissedTheEnd...`, `Overrunning.AStandbyThatWentOn...`.

**Found by** an independent tester. **Cost.** One more write to etcd at the end.
