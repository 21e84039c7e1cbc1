# A server that slept through a match reopened it

**Found by** the check of the operator's tools.

**How it showed.** A standby was paused just after a Begin. After the End it was elected, and the match's export then had a sixth of its pictures, or the next match too.

**Cause.** A server that had never seen its event run in etcd took the End there for an earlier event's.

**Fix.** The record names its event, nobody is elected to publish one that is over, and runs with different ids are different recordings. See [the ledger](../event-ledger.md).

**Test.** `NamedEnd.BindsAServerThatNeverSawItsEventRun`, and `product.event_ledger`.
