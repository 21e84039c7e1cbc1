# An excerpt was cut at a keyframe that its rung did not have

**Found by** a test of the core.

**How it showed.** In an encoder's ladder, one rung had extra keyframes at scene cuts. An excerpt of another rung lacked its first second and ended in a torn picture, with exit 0.

**Cause.** A segment is flagged if any rung has a keyframe there, and every flagged segment was a place to cut.

**Fix.** The export reads the clips at both edges, and moves an edge outwards, by up to 11 s, to where every rung goes on with a keyframe. A second flag in the records would not have mended stored events.

**What is left.** Rewind's slices are still cut at any rung's keyframe.

**Test.** `Kept.AnExcerptIsNotCutAt…`.

**Cost.** Such an excerpt is longer.
