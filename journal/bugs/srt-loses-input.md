# SRT input was lost in an outage and at every close

**How it showed.** An outage of 1.5 s cost 20 of 210 pictures while the log said "all is recorded". A close at a latency of 2 s cost 30
pictures.

**Cause.** libsrt dropped what came after its latency, and we stopped reading at the close, while it still held messages that were not due.

**Fix.** The drop is off. Reads do not block, and go on after the close until libsrt holds nothing; the next encoder waits for that. What
cannot be had is named: a hole at the close by `mixcast-ingest`, and any gap in the TS counters by the origin.

**Test.** `tests/product/srt_test.mjs` (the outage, the close) and `Ingesting.LostPacketsAreNamedAlsoJustBeforeTheEnd`.

**Found by.** An outside review.

**Cost.** A packet that is lost again and again now holds up those behind it, as with RTMP. Not measured.
