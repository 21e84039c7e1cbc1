# A viewer that shared its tag with the only relay never played

**Showed.** One of 25 viewers said "no video yet" for good, while all others played from a relay (simulated).

**Cause.** A lane's path names hosts by 16 bits. The relay found the viewer's tag at the end of its own path, and took an order for a loop.

**Fix.** The last tag is the supplier's own, and is not compared. Such a viewer still gets that relay's lanes only from the relay itself.

**Test.** `OriginSupplier.OffersALaneToAHostWithItsOwnTag...`, `Vouching.ASupplierWithOurOwnTagIsNoLoop`.

**Found by.** A sweep over small events with a relay.

**Cost.** None.
