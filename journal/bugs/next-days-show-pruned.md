# A prune deleted the next day's show, and kept the older one

**How it showed.** A server missed a term, and 14 to 28 hours later ran a show without its partner. A prune then removed that show, and `--event last` gave the older one.

**Cause.** Retention told terms apart by the jump in their numbers. But a term's numbers follow the clock, and come close to the next term's within a day.

**Fix.** It also reads each chunk's term from its first number and birth. A floor no longer bridges a gap whose far side follows something pruned. The tester's script then kept the show.

**Test.** `Aging.APruneKeepsTheNextDaysShow...` and `Aging.NorDoesItsFloorCoverTheShowAfterThat`.

**Found by** an independent tester, who set the clocks on with libfaketime.

**Cost.** A prune reads the head of each chunk. Not measured.
