# SRT input was lost in an outage and at every close

**How it showed.** An outage of 1.5 s cost 20 of 210 pictures while the log said "all is recorded". A close at a latency of 2 s cost 30
pictures.

**Cause.** libsrt dropped what came after its latency, and we stopped reading at the close, while it still held messages that were not due.

**Fix.** libsrt now neither drops nor holds anything, and we put the messages in order ourselves. What cannot be had is named: a hole by
`mixcast-ingest`, and any gap in the TS counters by the origin and by `export`. The first fix turned off only the drop. An independent
tester found that libsrt 1.5.1 then hangs for good at a hole that outlasts the latency, as at 1% loss on a long line.

**Test.** `tests/product/srt_test.mjs` (the outage, the long line, the close), `Ingesting.LostPacketsAreNamedAlsoJustBeforeTheEnd`, and "an
export names video that was lost" in `ingest_test.mjs`.

**Found by.** An outside review.

**Cost.** SRT's `latency` had no effect, and a lost packet held up those behind it. [Both were measured and mended later](../srt-senders.md).
