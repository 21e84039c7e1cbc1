# `export --take` exited 0 from a copy that lacked its last chunk

**Found by** a review of the exports.

**How it showed.** The take ended early, and nothing said so.

**Cause.** A take was judged by its own byte offsets, which show every gap but one at the end.

**Fix.** If a note or a later segment names a missing segment that follows the take's last, its end counts as a hole. Other takes still export.

**Test.** `recording.StoredTakes.ACopyThatLacksItsLastChunk…`.
