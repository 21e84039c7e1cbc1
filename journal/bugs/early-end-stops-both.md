# An End just after a start or a Begin stopped both servers

**Found by** the check of the operator's tools.

**How it showed.** Nobody was elected, End was 202 for a minute, and both servers exited. In a variant, a partner that entered late began the next event unasked.

**Cause.** A server without input counted as outrun by the last stored segment, and so did not stand. The late partner inferred its event from what went on around it.

**Fix.** Any fit server may stand to store an ordered End. A server that does not exit at the End never gives up. See [the ledger](../event-ledger.md).

**Test.** `NamedEnd.IsStoredThoughItComesBeforeAnyElection`, and `product.event_ledger`.
