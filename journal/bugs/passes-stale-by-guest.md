# One browser on a relay's WebSocket cut off the others in a tracker's outage

**How it showed.** With tickets, 165 s after the tracker was killed, the relay stopped serving its eight other viewers.

**Cause.** The relay signs its guests' passes itself, and took those for proof that the trackers were renewing.

**Fix.** A relay dates no pass later than its own.

**Test.** `TicketDesk.ARelaysGuestGetsAPassNoNewerThanTheRelaysOwn`.

**Found by** an independent tester.

**Cost.** None known.
