# A paused viewer sent its last batch to its old neighbors

**Found by** an outside count of packets in the finals with 1,000 real processes: 21 and 22 neighbors, in about one run of three. The simulator never had over 19.

**Cause.** The finals pause 130 viewers, and a viewer spends about 1% of its time composing datagrams. A pause that fell there held a batch for up to a dozen receivers, and it left when the pause ended.
Their seats had lapsed by then, so the viewer took 19 new ones within the same second. A simulated pause always falls between two turns.

**Fix.** The UDP loop drops a batch whose turn began over a second ago. The receivers have given the sender up by then, so this also keeps it out of their count.

**Evidence.** 70 real viewers were each held for 3 s in the middle of a batch, by a preloaded library. `neighbors_max` was 22 before and 18 after, in one run each. The finals with 1,000 processes were not run again.

**Not chosen.** Fewer seats would have hidden two hosts of up to twelve. Keeping all seats for a second after any pause would slow every return.

**Test.** `Looping.WhatWasComposedBeforeAPauseIsNotSentAfterIt`.

**What is left.** A pause between the last reading of the clock and the system call, which is well under a microsecond a turn. And no viewer can keep packets from arriving: see `PacketsThatNobodyOrdered…`.
