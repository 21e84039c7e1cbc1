# A match with video had no recording

**Found by** the check of the operator's tools, and by the check of clients' records.

**How it showed.** After a crash, a full disk or a missed End, `recording` was null, or a repeated End ended the next match.

**Cause.** The state was in the settings, and the recording was guessed from what had been stored since the process entered the event.

**Fix.** Each record names its event, and both are read from the archive. See [the ledger](../event-ledger.md).

**Test.** The suite `Numbered`, and `product.event_ledger`.
