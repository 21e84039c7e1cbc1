# Healthy edges sent their viewers away while the origin withheld video

**Found by** the check of the changes to edges.

**How it showed.** After a primary was frozen for 2.5 s, with keyframes 8 s apart, both edges ended every HTTP stream and named each other (2 of 2 runs).

**Cause.** The new rule for a cut-off edge believed the tracker, whose newest number includes segments that the origin withholds until a keyframe.

**Fix.** An edge waits while the other edges that answer stand still too. A sole edge or relay still believes the tracker. Telling trackers the newest number that was pushed would mend that as well, and was not tried.

**Test.** `ServerWithoutVideo.WaitsWhileOnlyTheTrackerGoesOn…`.
