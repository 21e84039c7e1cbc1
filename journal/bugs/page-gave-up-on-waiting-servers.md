# The page misjudged servers that had no video

**Found by** reading the page's code, while the servers' refusals were mended.

**How it showed.** In virtual time, a page asked a `waiting` server only every 8 s. And one restarted server's empty head ended a replay that another still had.

**Cause.** `waiting` raised the backoff as `full` does. The newest head won, even if it named no event.

**Fix.** `waiting` raises the backoff to 3 s at most. An empty head after an ended one counts as that server's 404, so the next is asked.

**Test.** `product.page_recovery`, `product.rewind_parts`.
