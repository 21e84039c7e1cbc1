# Viewers of an HLS input stayed far behind after an outage

**Found by.** A test with ordinary packagers.

**How it showed.** After the packager's feed was away for 16 s, pictures were 18 s old for good. After a stall that was made up gradually, 15 s.

**Cause.** The timetable only ever postponed. A segment that spanned the outage counted as late, and raised the target duration, which was kept as delay.

**Fix.** One overlong segment is overdue like any backlog, and only a length that has come twice is planned for. When every segment has come over 1 s early for 8 s, the timetable's clock is put forward by the least of that.

**Test.** `HlsTimetable.ASegmentThatSpansAnOutage…`, `…ReturnsToLive…`, `…KeepsItsDelay…`.
