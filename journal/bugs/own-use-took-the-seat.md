# A ticket's only holder was told that it is in use

**Found by** the checks of the clients and of the edges.

**How it showed.** A fan who rewound twice lost the live stream after 32 s. One who paused lost the timeline. From the fifth restart of two edges on, viewers stopped for up to 20 s.

**Cause.** Each stay at a second door cost one of five handovers. Rewind is a door of its own at each server, and a dead edge's place lasts for 20 s. Reading showed a third way: a full server kept the seat of a page that it had refused, for as long as that page tried again.

**Fix.** A move is free, and a handover is charged only when the displaced door claims the seat again. Rewind never claims a place, and keeps out only other holders. A full server releases the seat.
Releasing seats at a drain was not taken: a second viewer could take the seat while its holder moves.
The cost: altered viewers who pose as one holder, and leave in time, are never charged. They now have to leave every 16 s, where it was 8.

**Test.** `OneSeat.FollowsItsHolderThroughAnyNumberOfMoves`, `OneSeat.LetsItsHolderRewind…`, `PastAccess.RewindNever…` and `HttpStream.AViewerThatFindsItFull…`.
