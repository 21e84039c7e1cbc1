# A forced promotion could act although it was answered with 409

**Found by** a review of the API.

**How it showed.** It was read, and not seen on real processes.

**Cause.** An order waited for the origin's loop without a limit, also through a pause or into the next event. And an order that had won a term, but was not on air after 8 s, got `wrong_term`.

**Fix.** An order lapses unless the loop takes it within 1 s. The answer is 409 only if the loop has run in that term throughout, and otherwise 503. The same holds for a handover.

**Test.** `ElectionOrders.*`.
