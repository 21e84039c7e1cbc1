# A copy of a stopped server's folder passed for a hot one

**Found by** a test of [that fix](hot-backup-exported-half.md), before any release had it.

**How it showed.** A server of b2691eab crashed, was started, and was stopped cleanly without new input. A copy of its folder failed its export, and End stayed 202. b2691eab exports it with exit 0.

**Cause.** Format 4 does not say whether its server runs, so a copy was hot if its last run had no stop. A start without input writes none.

**Fix.** Such a start leaves a sign: it cuts off the zeros that an open chunk has ahead of its records. A chunk also loses them when it is full, and a backup may end with one, so a chunk that is about as large as a full one proves nothing.
The files' times were no use: a copy that keeps none has them in the order of copying.

**Left.** With `--keep-mb`, chunks are smaller, and a run's first has none before it to compare with. A backup of format 4 that ends with just that chunk, full, passes for whole. So does one of a disk that had no room for the zeros.

**Tests.** `HotCopy.OfTheLastReleaseIsNoneIf…` and `…IsOneThoughItEndsWithAFullChunk`.

**Cost.** One more read of the last chunk, only in such a copy.
