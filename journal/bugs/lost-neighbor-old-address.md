# A viewer played nothing more after its only neighbor's address changed

**Showed.** Once in about 110 runs of `TwoHomes.PlayOnWhenAnAddressAndThenAPortChanges`, with real processes.

**Cause.** Found by reading, since that run left no trace. A viewer without the stream redials the neighbors that it has lost, without a break, and a
host is dialed at one address at a time. So it never dialed the new address that the trackers named. Mostly the neighbor dialed first; but trackers do not
name a viewer that has been shed, and then nobody did.

**Fix.** A lost neighbor is redialed at the address that the trackers last named.

**Test.** `Scout.DialsALostNeighborAtTheNewAddressThatTheTrackersName`.

**Found by.** A flaky test.

**Cost.** None known.
