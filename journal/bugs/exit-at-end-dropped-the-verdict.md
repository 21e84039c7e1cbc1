# With `--exit-at-end` an End could miss its 200

**Found by** the check of these fixes.

**How it showed.** The server exited between two requests if the read took over 15 s. So did the standby of an empty event.

**Cause.** It waited only for a read that a request was held for.

**Fix.** It stays until a request has got the verdict, or until 30 s after the last one.

**Test.** `product.end_verdict` has the empty event.
