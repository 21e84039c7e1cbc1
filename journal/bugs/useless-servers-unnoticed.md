# A standby's hung disk, and an origin that no viewer ever reached, went unnoticed

**How it showed.** Before the show, a standby whose disk hung had no word of that. With `mixcast origin`, an origin behind a firewall that lets only the trackers through was never replaced.

**Cause.** Only copies tried the disk. And a standby without a tracker of its own hears from no viewer, so it had no proof that it would do better.
It was to go by the trackers' count, but they tell that only to the acting origin, so even one that lost all its viewers stayed.

**Fix.** A standby that gets no copies syncs a byte each second, and no server stands before its disk has taken a note. The origin passes the count on. If there are viewers, and it has just lost all of them, or none has reached it within 5 s,
the standby tries. A server that has failed so itself waits a minute before it tries again.

**Test.** `product.standby_health`: "a standby whose disk hangs before the show says so"; `Terms.AServerWhoseDiskHangsDoesNotStand`; `Fitness.WithoutTrackersOfTheirOwn...`.

**Found by** a reader of the code. **Cost.** If no viewer can reach either server, they change places once a minute.
