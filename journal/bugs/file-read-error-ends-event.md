# A read error in a file ended the event

**How it showed.** With EIO a third of the way in, 120 of 360 pictures were published, the event ended, and all exited with 0.

**Cause.** FFmpeg takes a read error for the end, and exits with 0.

**Fix.** `mixcast-ingest` reads FFmpeg's log, and fails if that blames the input file. `-xerror` would also have stopped the show at one
damaged packet.

**Test.** `tests/product/odd_input_test.mjs`, "a read error in a file is not its end".

**Found by.** An independent tester.

**Cost.** Not measured.
