# One stranger could take every turn at a seed

**How it showed.** In a unit test: a neighbor that always asked first for a segment that only the origin had, and never passed it on, got every turn. A busy origin refused all others.

**Cause.** A turn went to the first who asked, and the origin forgot it when it was over.

**Fix.** It remembers the turns at a segment. For 400 ms after one, nobody gets the next who has had more than another that asked meanwhile. Sites are compared first, and then links.

**Test.** `Pusher.AStrangerThatAlwaysAsksFirstDoesNotGetEveryTurnAtASeed`, which was expected to fail.

**Found by.** An independent tester.

**Cost.** If the other asker has gone, a second turn waits 400 ms. Each hostile site can still waste one turn.
