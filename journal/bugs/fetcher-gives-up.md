# A joiner gave up its keyframe, a short buffer never caught up, and a segment was never ordered

**Showed.** In simulated events: joiners in step with rare keyframes had no picture for 15 s; a viewer behind a buffer of 50 ms stayed 5 s behind; a
segment lacked five packets that 13 neighbors offered.

**Cause.** A keyframe from the lanes was of use only for the event's delay. Loss closed the window to less than the stream's rate. A segment that came
while the viewer waited for a place had no want.

**Fix.** Until the first picture all is of use for 4.8 s. While the downlink drops, orders are paced and the window stays open. An advert makes a want
for any segment that is not verified.

**Test.** `Fetching.AJoinerInStepGoesOn...`, `Fetching.BehindADownlinkThatDrops...`, `Fetching.OrdersASegmentOfWhichItHoldsAPartButNoWant`.
The last two were seen to fail with the pacer and the new want taken out.

**Found by.** An independent tester.

**Cost.** Within the noise: overhead 16.7% against 16.8% in the finals (simulated, 400 viewers, 3 seeds, by the tester).
