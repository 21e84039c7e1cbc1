# A late input was spliced too early after a step back in the timestamps

**How it showed.** In 1 of 2,000 harsh schedules (simulated), the origin's input had a gap, and its timestamps began again. The standby's was 4 s late and had not got there yet. It went on
by the clocks, with older frames, and the export succeeded with them out of order.

**Cause.** The splice by the clocks took the inputs to be level.

**Fix.** Where an earlier take shows how late ours is, the splice waits that long, and then finds the frame. If the two share no frame at all, the standby still takes its input for another encoder's.
The export then says so and fails, and viewers may see a moment again.

That attempt left the cases in which the successor has neither the copies nor the frames by which to tell how late it is (four of 3,500 later harsh schedules, all with inputs 2 to 7 s late).
By reading, its timestamps then place it rightly in one take and wrongly in the other, and its clock says that it is level. To wait out the 8 s by which it may be late would break promise 3.

**Test.** `Splicing.ALateInputWaitsForWhatFollowedAGapAndAStepBack`, and `KnownIssue.TimestampsThatBeginAgain...`.

**Found by** the failover simulator. **Cost.** None with level inputs.
