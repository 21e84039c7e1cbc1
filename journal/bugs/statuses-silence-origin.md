# One neighbor's statuses silenced the origin

**Showed.** A neighbor repeated a refused order 30,000 times a second. Viewers played nothing meanwhile, nor for 10 s after.

**Cause.** Each refusal sent a status at once, and the pacer was charged for them without limit.

**Fix.** Each neighbor has 10 control datagrams a second, or 50 with a lane. Beyond that all share a sixteenth of the uplink, or 300 a second. What is
not media puts the pacer at most 200 ms in debt.

**Test.** `Siege.AFloodOfOrdersDrawsFewAnswersAndLeavesNoDebt`, `Siege.OneNeighborsPingsMakeNone`.

**Found by.** An independent tester.

**Cost.** Under a flood, answers beyond a neighbor's allowance wait for a tick. Not measured.
