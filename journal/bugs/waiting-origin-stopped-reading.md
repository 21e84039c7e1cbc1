# A lone origin that waited for a safe number stopped reading after 32 MB

**Showed.** With no tracker for 107 s at 2.5 Mbit/s, the origin stopped reading, and what a live encoder sent after that was lost.

**Cause.** All that waited for a number was held in memory, though the keeper had it on disk too.

**Fix.** `CutQueue` lets go of the media of cuts that are too old to play and that the keeper has synced, and fetches them back in their turn. The
keeper holds on to those whatever the archive has, since an encoder may send the same frames again. It needs no more room on disk than before, and
retention applies as before. If the disk takes nothing, the origin stops reading at 48 MB.
A tester then found that input which the disk lost meanwhile left no trace in an excerpt. It now leaves a hole in the chain.

**Test.** `LongWait.*`, `Ingesting.ThreeMinutes*`, `Queueing.*`.

**Found by.** An outside review.

**Cost.** Up to 24 MB more memory. What the disk loses during the wait is lost, where the first 32 MB used to be in memory too. What has waited is stored before the live picture goes out, at one segment a millisecond at most: an hour's wait
adds 20 s or more (computed).
