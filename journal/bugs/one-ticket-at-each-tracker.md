# An altered viewer can use one ticket once at each tracker

**Not mended: no fix is possible** while a good ticket gets in, and watches on, when trackers are down.

- A tracker that hears nothing from its sibling cannot tell whether that one is dead, or has just seated the same ticket. It must admit in the first case, and so does in the second.
- Nor would it help if trackers that do hear each other told of native viewers' seats, as they do of browsers'. A pass cannot be called back, and a seat must be free soon after its holder
  has crashed. So two altered viewers can each feign a crash, and take turns at renewing.
- And they need not even that: a pass is bound to a key, which they can share. Neighbors cannot check an address instead, since a NAT may show each of them another.

- Two that share a key can also take turns at one tracker, since [a return to the last address is free](fallback-uses-up-ticket.md). A charge for it would lock out a phone that does the same, and they would copy the pass instead.

mixcast's own viewers ask every tracker, and so are held to one at a time. But one that the mesh reaches and no tracker does plays on while another gets its seat: to it, the trackers are down.

**Test.** `Tickets.OneTicketDoesNotLetInAViewerAtEachTracker`, `Tickets.TwoThatShareAKey...` and one demand of `Tickets.AHolderThatWasReplaced...`, which are expected to fail.

**Found by.** An independent tester.
