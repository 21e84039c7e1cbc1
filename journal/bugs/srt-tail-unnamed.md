# The end of an SRT stream could be lost without a word

**How it showed.** If the line failed for good, or the encoder closed before its last packets were confirmed, the log said only that it had stopped.

**Cause.** A receiver learns of a loss from a later packet, and SRT's goodbye does not say how many were sent. FFmpeg by default closes without waiting.

**Fix.** The printed address has `linger`, with which FFmpeg waits until all is confirmed. A connection that ends after 2 s of silence is named as lost.
If an encoder that does not linger loses its very last packets, and its goodbye arrives, nothing can show that.

**Test.** `srt_test.mjs`, "an end that never arrives is named". `ingest_test.mjs` now sends to the address as it is printed.

**Found by** an independent tester. **Cost.** FFmpeg may take up to 30 s to close.
