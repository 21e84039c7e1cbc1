# A private event gave viewers' addresses to anyone with the link

**Found by** the review of the known limits.

**How it showed.** A request without a ticket drew candidates, and strangers to knock at.

**Cause.** A tracker's first answer saves a round trip by naming hosts, and comes before the ticket.

**Fix.** With tickets, that answer names only the origin or the shard. Leaving out the strangers for good would have kept every viewer from learning that it is open, so they come with the first answer after the ticket. They are not introduced in it, since an expected knock proves nothing.
The cost is one round trip before a joiner can dial other viewers.

**Test.** `Tickets.NoViewerIsNamedToAHostThatHasShownNone` and `Tickets.AHolderStillLearns…`.
