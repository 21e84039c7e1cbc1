# One lost datagram of sound spoiled the export

**How it showed.** `export --out` exited 1 and left no file, also with `--accept-holes`.

**Cause.** A PES packet with a piece missing was passed on, and FFmpeg gave up at the first bad AAC frame.

**Fix.** A packet of sound is held back until it has the length that its header states. One that never does is left out, with a warning that says when.

**Test.** "a packet that is lost from the sound" in `tests/product/export_test.mjs`.

**Found by** an independent tester.

**Cost.** The whole PES packet is left out, usually under half a second of sound.
