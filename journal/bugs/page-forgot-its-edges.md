# *Back to live* forgot the edges

**Found by** the check of the clients.

**How it showed.** After 14 s in the past, a fan without UDP waited 45 s for live video.

**Cause.** A new `Supply` knew only the link, until the next answer of `event.json`.

**Fix.** Each new one gets the event's edges, and those that the last one knew.

**Test.** `product.page_end`.
