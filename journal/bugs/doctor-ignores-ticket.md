# `doctor` ignored the link's ticket

**How it showed.** On a personal link that played, `doctor` exited with 1 and blamed a firewall.

**Cause.** Its trial viewer was not given the ticket.

**Fix.** It is now.

**Test.** `tests/product/tickets_test.mjs`, the first story.

**Found by.** An outside review.

**Cost.** Not measured.

The story has been seen to fail with the programs of 4699904.
