# Healthy edges sent their viewers away while the origin withheld video

**Found by** the check of the changes to edges.

**How it showed.** After a primary was frozen for 2.5 s, with keyframes 8 s apart, both edges ended every HTTP stream and named each other (2 of 2 runs).

**Cause.** The new rule for a cut-off edge believed the tracker, whose newest number includes segments that the origin withholds until a keyframe.

**Fix.** An edge waits while the other edges that answer stand still too. That left a sole edge or relay believing the tracker. So the origin also sets its announcement's flag for an awaited keyframe while it withholds, and a tracker's progress ignores such announcements. The published number is unchanged, since later runs number by it. A second number would have changed the wire.

**Cost.** After an exact splice, a sole edge that is cut off learns it only from the next keyframe on.

**Test.** `ServerWithoutVideo.WaitsWhileOnlyTheTrackerGoesOn…`, `relay.SoleEdge.*`.
