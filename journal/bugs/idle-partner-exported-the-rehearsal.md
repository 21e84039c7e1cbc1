# A server that was not restarted gave the rehearsal as the last event

**How it showed.** After a rehearsal only one of a pair was restarted for the final. On the other, which still told latecomers, `--event last` gave the rehearsal with success.

**Cause.** Its tracker heard of the final, but nothing was noted in its folder.

**Fix.** It notes the first higher number that it hears of. `--event last` then fails and names it, and the rehearsal still exports by its number. A server that is stopped hears nothing, and answers for its own last end.

**Test.** In `product.standby_health`, "a server that only tells latecomers...".

**Found by** an independent tester.

**Cost.** Its plain export fails until it is restarted and has caught up.
