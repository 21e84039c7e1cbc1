# The lab's ladder had no slices, and a pair's export dropped some of it

**Symptom.** With a ladder and a standby, the lab said that the export is not the source, also in release 2f768ab7. The archive had every byte, and the export lacked seven frames of each lower rung and exited 0.
After a failover it wrote only 1.3 MB/s.

**Cause.** Only the lab's keyframes began with a NAL unit. So to a reader a whole keyframe interval was one picture, longer than the stretch that the export compares with the standby's copy. It took that picture for torn.
With a slice header in each frame the same run's export is exact, and takes 0.27 s for 0.98.

**Fix.** The lab's frames have that header. Their sizes are as before. No encoder writes H.264 without slices, so the export is unchanged.

**Test.** `Source.EachFrameOfALadderIsAPictureToAReader`.
