# A confirmed match fails its export once a cut heals (open)

**Found by** the retest of the fixes for events.

**How it showed.** Match 1's encoder ran on at a cut-off server after its End. Match 2 went to the other server, and its End was 200. After the cut, its export exited 1, with 34 of 45 frames if the primary had been cut off. It did so in 6 of 6 runs, and in 5 of 5 before those fixes.

**Cause.** Not traced. The spool of match 1 is probably joined to match 2 by the clocks, since only stored runs are [dealt out](../missed-ends.md).

**Fix.** None; there was no time.

**Test.** None yet.
