# A handover just after a gap published two frames of each lower rung twice

**Found by** the check of the clients' record.

**How it showed.** One encoder sent a ladder with B-frames by SRT. The standby's input had a gap of 3 s, and it took over with its first frames after that. Viewers of the lower rungs played 1410, 1411, 1410, 1411, 1412, as did HLS and rewind. The top rung and the export were right.

**Cause.** Two.
1. After the gap, the keyframe aligner took the lower rungs for stopped, and let the top keyframe go alone. Theirs then waited two pictures for the top rung. So the two servers ordered the rungs differently.
2. The live splice looked only at the main video and the audio. In the other direction it lost those frames, with their keyframe.

**Fix.** After lost packets, the aligner still awaits the programs that kept pace until then. That cannot be enough, since a gap may swallow the top keyframe alone. So the splice also compares each lower rung. What is not out yet goes first, as for audio. If a picture that is out may come again, the splice is at the next keyframe.

**Wrong guess.** That the next keyframe is always safe. Without the top rung's, the lower rungs' late keyframes begin a keyframe segment of their own, and the splice went on with just the pictures that were out. It now passes over those.

**Not chosen.** Leaving the repeated packets out would keep the splice exact. But a segment would then no longer be one piece of its take, on which the export and the spool rely. Transcoded rungs are not compared, since each server makes its own pictures.

**Cost.** Viewers wait for the next keyframe if a handover comes within a few frames of a gap that took only some of one moment's keyframes from a server. The same holds if what the lower rungs lack exceeds a segment, 62 kB.

**Test.** `standby.LadderSplice.*` hands over at every cut near the keyframe, in both directions.
