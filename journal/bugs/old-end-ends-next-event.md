# An old End ended the next match

**Found by** the check of clients' records.

**How it showed.** A standby missed an End, and came back as the next event began. That event ended on air, or was not recorded.

**Cause.** A heartbeat said that an End was ordered, but not of which event.

**Fix.** Heartbeats and etcd's record name their event. See [the ledger](../event-ledger.md).

**Test.** `NamedEnd.DoesNotEndTheNextEvent`.
