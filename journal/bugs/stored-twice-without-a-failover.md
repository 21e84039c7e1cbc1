# A standby's export said "stored twice" without a failover

**Found by** a test of retention, in 13 of 60 exports.

**How it showed.** With `--keep-mb`, the export named an unused copy of one segment.

**Cause.** Any segment that no clip used counted as a second version, also one for which the spool stood in.

**Fix.** It counts only if another run was under way within 8 s of it.

**Test.** `Kept.ASegmentThatTheSpoolStandsInFor…`.

**Cost.** None known.
