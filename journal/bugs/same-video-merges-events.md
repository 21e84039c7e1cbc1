# A rehearsal and a show with the same video became one event

**How it showed.** A standby was stopped half a second before the origin, and began the same film the next day. Both exports had one event, dated the day before, with status 0.

**Cause.** The show forked from the rehearsal, and had one of its pictures from beyond the fork. That passed for proof of a wrong clock, by any amount, and the show was laid over the rehearsal.

**Fix.** Unless its splice was exact, a run is dated by another's clock only if the two differ by less than the 30 minutes that end an event, and it has none of the other's pictures from before the fork.

**Test.** `Editing.NorIsItOnAServerThatMissedTheEndOfTheFirstShowing`.

**Found by.** An independent tester.

**Cost.** A cut-off server whose clock is wrong by 30 minutes or more makes a second event, which may repeat the end of the first. Nothing is lost.
A video that only began after the fork, and is shown again within 30 minutes, leaves the very bytes that a wrong clock leaves, and was exported once: [that is now a doubt](wrong-clock-or-second-showing.md).
