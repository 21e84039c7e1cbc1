# A file played twice after a crash of mixcast-ingest

**How it showed.** 355 pictures of a file's 240 were published, and the command exited with 0.

**Cause.** `mixcast-ingest` was started again, and began the file from the top.

**Fix.** With a file as input the crash is an error, which does not end the event.

**Test.** `tests/product/ingest_test.mjs`, "a file does not begin again".

**Found by.** An outside review.

**Cost.** The organizer must start the command again.
