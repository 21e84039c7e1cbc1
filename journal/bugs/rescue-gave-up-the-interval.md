# An edge's death cost the rest of a keyframe interval

**Found by** a test of the watch page in Chromium.

**How it showed.** A fan picked a lower rung, and 0.3 s later the only edge died. With keyframes 3 s apart, 28 to 30 pictures were lost.

**Cause.** A page asked for its stream with `switch=`, and so from the next switch point, whenever its viewer's ceiling was below the rung that played.
That is right for a line that cannot carry the rung. But a pick and the screen's size lower the ceiling too.

**Fix.** A ceiling that the page's own wish explains gives up no interval, unless the line is full too (`Supply::may_finish`).
A first try gave it up only on a full line. But a viewer that leans on the stream to step down does not call its line full, so a page on 1.5 Mbit/s fetched two seconds of 6, and missed 65 more frames (simulated, `StepDown.BehindALongQueue…`).

**Test.** `Rescue.FinishesTheKeyframeInterval…`. The case in Chromium lost 29 pictures before, and none after.

**Cost.** After a pick, an edge sends up to one interval of the higher rung.
