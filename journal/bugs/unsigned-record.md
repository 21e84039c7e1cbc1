# Whoever could write to etcd could end the event

**Found by** a review of what servers trust.

**How it showed.** A record with `ended 1` ended the event on both servers.

**Cause.** The record was not authenticated.

**Fix.** It has a tag by the channel's key. A record without one counts as none, like a wiped etcd. An old record can still be put back, which equals a rollback. See [the ledger](../event-ledger.md).

**Test.** `Trust.OnlyAValueThatAPartnerHasWrittenHasItsTag`, and `product.event_ledger`.
