# An export lost its first keyframe interval if the standby had the better first picture

**Found by** a test of the core, with slides and then with ordinary video.

**How it showed.** The primary's line failed for 0.2 s or more during the event's first picture. Both servers' exports lacked everything up to the second keyframe, and exited 0.

**Cause.** The spool stood in for the first segments. The list then began with a later segment, which is how a pruned archive looks, and spooled input from before a pruned beginning is dropped.

**Fix.** The edit list names the first segment that it stands for, and only what lies before that counts as gone.

**Test.** `Kept.AnOpeningThatTheSpoolStandsInFor…`.

**Cost.** None known.
