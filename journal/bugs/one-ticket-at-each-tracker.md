# An altered viewer can use one ticket once at each tracker

**Not mended: no fix is possible** while a good ticket gets in, and watches on, when trackers are down.

- A tracker that hears nothing from its sibling cannot tell whether that one is dead, or has just seated the same ticket. It must admit in the first case, and so does in the second.
- Nor would it help if trackers that do hear each other told of native viewers' seats, as they do of browsers'. A pass cannot be called back, and a seat must be free soon after its holder
  has crashed. So two altered viewers can each feign a crash, and take turns at renewing.
- And they need not even that: a pass is bound to a key, which they can share. Neighbors cannot check an address instead, since a NAT may show each of them another.

mixcast's own viewers ask every tracker, and so are held to one at a time.

**Test.** `Tickets.OneTicketDoesNotLetInAViewerAtEachTracker`, which is expected to fail.

**Found by.** An independent tester.
