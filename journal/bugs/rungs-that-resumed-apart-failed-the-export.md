# Transcoders that resumed at different keyframes failed an export

**Found by** the check of the clients and encoders.

**How it showed.** A pair ran with `--transcode`. The encoder reconnected, and 3 s later the primary was killed. The export had all of the input, but failed with "audio may be missing or repeated", in 2 of 9 runs.

**Cause.** The track was the lower rung. One server's resumed 1 s after the reconnect and the other's after 2 s, with the seam between. The cut compared the pictures nearest to the seam, which were of two connections, and found no proof. The rung then began without its keyframe.

**Fix.** For such a seam, `cut_resuming_rung` lets the main video tell which pictures are of the connection, and cuts at the keyframe that leaves the most. A cut that would lose or repeat a picture that aired stays unproved.

**Test.** `join.RungCut.RungsThatResumeApartKeepEveryPictureThatAired`. It also showed the fault after a transcoder's crash, and where both rungs resume behind the seam.

**Wrong guess.** The message pointed to the audio, whose cuts were all exact.

**Since replaced** by [transcoding the source again](../encoding-anew.md).
