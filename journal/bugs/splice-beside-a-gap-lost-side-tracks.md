# A splice beside a gap in both inputs lost sound and lower rungs

**Found by** the record check, and the check of the recording.

**How it showed.** After both connections had dropped, an export exited 0 without a second of sound, or 5 s of each lower rung. With `--transcode` and a keyframe every 250 pictures, a failover failed a whole export.

**Cause.** A track was cut at a place that both inputs had, which skipped what only the new one had before it. Keyframes were paired by timestamps, which each connection begins anew. A seam looked only 128 pictures back.

**Fix.** `cut_at_gap` compares the bytes on each side of the gap, and keeps the longer part of each. Keyframes are paired only if the timestamps agree at the seam too. A seam reaches back to its keyframe, up to 11 s.

**Cost.** An export holds up to 12 s of the stream in memory, or 512 segments if that is more.

**Tests.** `join.GapJoin.*`.

**Still open.** Only pictures cause a splice. So a frame of sound is lost if just the standby got it and both got the same pictures. The same holds for the sound beside unpublished pictures between a gap and the next keyframe.
