# Nothing was replicated after an End

**Found by** the check of the operator's tools, and by two other checks.

**How it showed.** A server that was down at an End never caught up in the break, yet answered End with 200. An End at its waiting partner hung. A Begin also stopped a server whose name could not be looked up.

**Cause.** The partnership and the resolved addresses lived only as long as one event.

**Fix.** The origin rests after its event, and an order wakes it. End is 200 only where the archive has the event. Names are resolved once. See [the ledger](../event-ledger.md).

**A script that could not run.** One reproduction waited for a 200 from the survivor of a crash before it started the other server. Its match has a gap of 2 s after the failover, in which the absent server may have published, so 202 is the right answer. Without that wait, both servers answered 200 and exported all 360 pictures within 1 s of the restart.

**Test.** `NamedEnd.AServerThatRestsHoldsNoOfficeAndCopiesTheNextEvent`, and `product.event_ledger`. The lookup has no test of its own.
