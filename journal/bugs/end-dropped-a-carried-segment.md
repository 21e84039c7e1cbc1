# An End dropped a carried segment

**Found by.** A test with ordinary packagers.

**How it showed.** End came 1 s after a segment of 6 s had been fetched. It was 200, the export exited 0, and the archive lacked that segment.

**Cause.** `Wrapper` went on spreading the segment over its duration, and an End does not wait so long.

**Fix.** At an End or a stop, it makes all remaining pictures at once, as the input does with its frames.

**Test.** `Carrying.AnEndTakesAllThatWasFetched`.
