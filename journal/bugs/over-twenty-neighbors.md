# A viewer had over 20 neighbors

**Showed.** In about one simulated event of some thousands. In 400 harsh ones, 2,217 packets came from hosts whose seat had lapsed.

**Cause.** A seat was kept for half a second after an order. But the order could wait in a queue, and its packets in the supplier's, and the seat went to another meanwhile.

**Fix.** A seat stays taken until the supplier's echo shows that it has had the order or its withdrawal, and for the 1.15 s in which it may still send. A viewer cannot stop what
others send, so the bound still rests on honest neighbors, and on paths that hold nothing back for over 2 s.

**Test.** `Fetching.ASeatOutlastsAnOrderThatIsHeldUpAndThenServedLate`.

**Found by.** An independent tester.

**Cost.** The last of a crowd at 500 kbit/s starts about 60 ms later, which is within the noise (simulated).
