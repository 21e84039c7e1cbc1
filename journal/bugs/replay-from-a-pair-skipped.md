# The replay from a pair skipped every 15 s

**Found by** the check of the clients.

**How it showed.** It showed a spinner, and left out 0.4 s.

**Cause.** An ended page with two trackers joins again and again for the next event. Each time it restarted the player, which dropped what it held.

**Fix.** Only a player of live video is restarted.

**Test.** `product.page_end`.
