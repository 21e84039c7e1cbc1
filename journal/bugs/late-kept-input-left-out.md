# An export left out kept input that was late, and succeeded

**How it showed.** The stream had a gap, and a server whose input was 2 to 4 s later than another's had read frames in it. The export lacked up to 3 s of them, in 4 of 300 harsh schedules (simulated).

**Cause.** Where kept input shared no frame with one side of the gap, births placed it, and those seemed to lie outside the gap.

**Fix.** Timestamps place it, if both servers got the same ones. Over RTMP births still do.

**Test.** `HarshFaults.BreakNoPromise` (seeds 5130, 5164, 5176 and 5274), which now compares the input with the export.

**Found by** the simulator. **Cost.** None.
