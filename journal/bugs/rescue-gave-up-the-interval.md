# An edge's death cost the rest of a keyframe interval

**Found by** a test of the watch page in Chromium.

**How it showed.** A fan picked a lower rung, and 0.3 s later the only edge died. With keyframes 3 s apart, 28 to 30 pictures were lost.

**Cause.** A page asked for its stream with `switch=`, and so from the next switch point, whenever its viewer's ceiling was below the rung that played.
That is right for a line that cannot carry the rung. But a pick, the screen's size and an old or false reading of the line lower the ceiling too.

**Fix.** The page gives up an interval only while its viewer finds the line full. That reading stays while nobody is heard, so it outlasts the edge.

**Test.** `Rescue.FinishesTheKeyframeInterval…`. The case in Chromium lost 29 pictures before, and none after.

**Cost.** A narrow line that is not full at that moment carries up to one interval of the higher rung.
