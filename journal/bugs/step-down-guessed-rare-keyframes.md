# A step down guessed rare keyframes wrongly

**Found by** `mixcast-lab sweep --edges --max-viewers 40`, seed 320013 (simulated).

**How it showed.** A native viewer's downlink narrowed, with keyframes 8 s apart. It waited for a switch point that did not exist, missed the real one, and had no picture for 10 s.

**Cause.** The viewer took the keyframe interval from the two last keyframes that it held. It holds about 6 s, so with intervals of over 3 s it mostly assumed 5.5 s.

**Fix.** The store remembers the last keyframe's birth and the interval.

**Gain and cost** (simulated, 14 falls of three viewers' downlinks for each interval). With keyframes 4 s apart, a third fewer segments are skipped, and six falls skip none where all did.
With 8 s, three skip none, but the total is 8% higher.

**Test.** `StepDown.FinishesTheOldRungWhenARareKeyframeIsNear`.
