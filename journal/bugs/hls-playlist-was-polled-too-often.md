# A playlist was polled ten times as often as RFC 8216 allows

**Found by.** A test with ordinary packagers.

**How it showed.** 77 requests in 24 s, with segments of 6 s.

**Cause.** It was read every 200 ms from half a segment on.

**Fix.** `Rhythm` learns when segments come, and looks often only then. That makes 14 requests, and the RFC allows 8: keeping to it would add up to half a segment to every viewer's delay.

**Test.** `HlsFollower.LooksSeldomAndYetSoonAfterEachSegment`.

**Cost.** The first segment is seen up to a sixth of its duration late, and at most 1 s. Viewers keep that delay.
