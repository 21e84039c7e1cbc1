# Rewind outlasted the ticket

**Found by** the check of the edges.

**How it showed.** 60 s after a ticket had expired, its holder got video that was 4 s old.

**Cause.** One folder served all tickets, for up to 20 minutes.

**Fix.** A folder's name has its end, under a MAC, and that end is never after the ticket's. A folder for each ticket would have made a CDN useless. Now only tickets in their last 20 minutes leave the common folder, and those of one minute share theirs.

**Test.** `PastAccess.AFolderLastsLongEnoughForAPageAndEndsWithItsTicket`.
