# A UDP encoder that restarts at once gives flawed pictures (open)

**Found by** random faults of real pages (`SEED=22 bench/page_faults.mjs`), once.

**How it showed.** The encoder ran for 2.5 s, restarted from a new port, and was refused for 2 s. Four pages and the recording then had about 20 flawed pictures. The log and the export name a gap.

**Cause.** Not traced. It was probably admitted between keyframes, with timestamps near the old encoder's.

**Fix.** None; there was no time.

**Test.** None yet.
