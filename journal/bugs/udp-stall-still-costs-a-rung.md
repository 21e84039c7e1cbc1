# A stall of UDP near a keyframe costs a transcoded rung that interval (open)

**Found by** the retest of the fixes for inputs.

**How it showed.** After a stall of 2 to 2.5 s, the rung lacked the rest of the keyframe interval, and its export exited 1 (3 of 3 runs).

**Cause.** Not traced. It is older than [the fix for stalls](a-rungs-last-pictures.md), which does not cover it.

**Fix.** None; there was no time.

**Test.** None yet.
