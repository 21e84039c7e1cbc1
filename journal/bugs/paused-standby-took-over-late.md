# A standby that was paused in a handover took over when it woke

**How it showed.** The standby took its term, and was paused or cut off before anybody heard. The command failed. When the standby was back, its term deposed the origin.

**Cause.** The standby decided the handover, and the origin learned of it only later.

**Fix.** The origin decides. The standby that it names only accepts, and the origin then steps down and gives it the term. If the standby fails before that, nothing has happened. If it fails after,
the origin takes over again with a later term, as from any other failure. The command says that the outcome is unknown only if it has lost sight of the server, or nobody is on air.

**Test.** `Fitness.AStandbyThatFailsAtAnyMomentOfAHandover...`.

**Found by** an independent tester. **Cost.** A handover begins half a round trip later, and the heartbeat has four bytes more.
