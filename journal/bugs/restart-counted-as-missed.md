# After a restart the status said that viewers miss video

**Showed.** `/healthz` was 503 for 4 s, and advised a lower bitrate, while all viewers played every segment.

**Cause.** If a new run's segments came before its beacon, the numbers that it had jumped over were counted as skipped.

**Fix.** A jump over more numbers than can have been born counts for nothing.

**Test.** `Playback.NumbersThatARestartJumpedOverAreNotCountedAsMissed`.

**Found by.** An independent tester.

**Cost.** The last few segments before such a jump are not counted if they were missed.
