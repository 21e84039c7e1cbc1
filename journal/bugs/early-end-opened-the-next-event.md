# An End in a server's first moments opened the next event

**Found by** a loop of `product.end_verdict`, in 4 of 20 runs.

**How it showed.** A server restarted beside a dead partner, and got an End at once. It opened event 2, and event 1 stayed `ending`.

**Cause.** The End reached the ledger before the server had chosen its event, and passed for one from before the start.

**Fix.** An End waits until the server has entered an event.

**Test.** `product.end_verdict`.
