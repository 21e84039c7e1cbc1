# One ticket admitted fifty addresses

**How it showed.** With one link key, 50 of 50 addresses got a pass. And at an event's end a good ticket was once called "in use".

**Cause.** The desk checked nothing if the id was the holder's. A viewer that leaves drops its sessions, and then "all trackers say so" held
for none.

**Fix.** A move to another site counts as a handover. At first only while the seat was held: a tester got 49 passes by saying goodbye in between (now 5). A viewer that is leaving no longer reviews its ticket. Key
and pass can still be copied: docs/tickets.md.

**Test.** `Tickets.OneIdMayMoveButDoesNotLetManyAddressesIn`, `Tickets.NorDoesItIfEachAddressLeavesWithItsPass` and `Tickets.AViewerThatLeavesIsNotToldThatItsTicketIsInUse`.
The first two were seen to fail without their fixes.

**Found by.** An outside review.

**Cost.** A fan who changes networks more than four times in a few minutes waits up to a minute at each further change.
