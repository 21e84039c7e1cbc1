# Two swapped datagrams put a broken picture into a pair's export

**Found by** the check of the recording.

**How it showed.** The standby's input was flawless, but the export had a picture twice, and failed. A test that moved or repeated each datagram in turn also found sound twice, with exit 0.

**Cause.** A step back in the timestamps began a shot of its own, which nothing tied.

**Fix.** Up to 16 pictures that step back between two losses count as damage to the picture before. [The patcher](../patching.md) puts the sound in order.

**Test.** `join.Reordering.*`.
