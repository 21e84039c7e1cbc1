# The loss of etcd and the standby's disk failed a whole export for good

**Found by** the check of the recording.

**How it showed.** The primary had every picture. The export said that another server may have published more after the last one, and End stayed 202.

**Cause.** Once etcd had forgotten something, the time from the last picture to the End was in doubt, and an empty disk could not settle that. An encoder nearly always stops before the End.

**Fix.** A primary notes when it holds etcd's record again. A stream that goes on beyond that has no doubt at its end. Once the partner is back without its disk, the end is in doubt only if the stream stopped within 2 s of the loss of contact. A replaced origin is judged in the same way. Gaps stay holes.

**Cost.** One more history exports with success: a primary is cut off, its input fails later, the standby publishes on, and then both its disk and etcd are lost before any viewer or tracker tells of it. That leaves the same bytes as this one.

**What is left.** If the stream stopped before etcd was back, End is 202 until the standby has been started, with any disk.

**Test.** `LostEtcd.*`, `CutOff.AStreamThatOutlives…`, `product.end_verdict`.
