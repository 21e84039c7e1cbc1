# A step down was planned anew after it had cut the old rung

**How it showed.** 72 native viewers' downlinks fall to 1.12 times their rung. In 4 of 20 seeds one lost 3.5 s in 8 to 10 stalls (simulated).

**Cause,** the same in the three traces that were read. The viewer chose a switch point, withdrew the old rung's lanes there, and ordered the new rung from it. A second later its queue passed 600 ms, so the step became urgent, and `plan_escape` chose again.
That assumes that nothing has been ordered yet. It preferred to finish the old rung up to the next keyframe, and expected a stall of a moment. With no lanes, and beside the new rung's, those 2 s took 5 s of repairs.

**Fix.** A move whose cut lies in the past goes through. 0 of the same 20 seeds broke.

**Test.** `scenarios/own-delays/step-down.toml`, with a seed that broke.

**What is left.** Two fifths of the minutes are still bad there, before and after: a line that is only just too narrow shows its queue 3 to 5 s after it has narrowed.
