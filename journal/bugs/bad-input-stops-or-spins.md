# A read error spun for ever, and a little junk stopped the show

**How it showed.** With EIO on stdin the origin took a whole core and never exited. 1,316 zeros in a good stream ended it with "not
MPEG-TS".

**Cause.** A failed read did not end the input. The framer gave up after four packets' worth of junk, wherever that came.

**Fix.** A read error ends the input, and the origin exits with 1 once it has published what it has. The framer gives up only before the
first packet; later junk is skipped and counted, by `mixcast-ingest` too.

**Test.** `Ingesting.AReadErrorEndsTheInputAndWhatCameBeforeIsKept` and `Ingesting.JunkInAGoodStreamIsSkippedAndCounted`.

**Found by.** An outside review.

**Cost.** Not measured.
