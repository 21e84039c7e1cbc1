# A splice beside a gap in both inputs lost sound and lower rungs

**Found by** the record check, and the check of the recording.

**How it showed.** After both connections had dropped, an export exited 0 without a second of sound, or 5 s of each lower rung. With `--transcode` and a keyframe every 250 pictures, a failover failed a whole export.

**Cause.** A track was cut at a place that both inputs had, which skipped what only the new one had before it. Keyframes were paired by timestamps, which each connection begins anew. A seam looked only 128 pictures back.

**Fix.** `cut_at_gap` compares the bytes on each side of the gap, and keeps the longer part of each. Keyframes are paired only if the timestamps agree at the seam too. A seam reaches back to its keyframe, up to 11 s.
That left the sound which only the standby got where both got the same pictures, since only pictures cause a splice. [The patcher](../patching.md) adds it.

**Cost.** An export holds 12 s of the stream in memory, or 512 segments if that is more, and up to 512 pictures besides.

**Tests.** `join.GapJoin.*`.

**Wrong guess.** Taking packets back and writing them again seemed harmless. Just after another splice they are the other muxer's, and a review found a lower rung's picture torn and repeated in 4 of 46 events.
The widest gap near a seam also seemed to be its own. With many frames in a PES packet that was the next gap, and a frame of AC-3 came twice.
