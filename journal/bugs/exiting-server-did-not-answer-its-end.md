# A server that exits after its event did not answer an End that had holes

**Found by.** A test of the servers' limits.

**How it showed.** On stdin, or with `--exit-at-end`, the request's connection was closed without an answer.

**Cause.** An End with holes is held for 14.5 s, in case a partner fills them. The server left as soon as it knew of the holes.

**Fix.** A server that leaves answers each held Begin or End with 202 and the event's state.

**Test.** "A server that exits after its event" in `product.lost_input`.

**Cost.** None.
