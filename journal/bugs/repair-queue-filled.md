# One neighbor could fill a server's queue of repair orders

**How it showed.** By reading, and then in a unit test: 300 orders for segments that did not exist yet, and a server with 1 Gbit/s refused everybody's repairs.

**Cause.** Such orders wait for 250 ms, in one table of 256 for all neighbors.

**Fix.** A neighbor with 32 orders waiting gets no more for segments that we lack.

**Test.** `Pusher.OrdersForSegmentsThatDoNotExistLeaveAFastServerRoomForOthers`.

**Found by.** An independent tester.

**Cost.** None known. Eight keys can still fill the table.
