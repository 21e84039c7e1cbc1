# One HLS name had two contents, and the target duration jumped

**How it showed.** With random gaps in both inputs of a pair, an edge and a server served other bytes under one name (4 of 9 runs), and a chunk of 1 s was listed with 9 or 10 s (2 runs).

**Wrong guess.** That both were one regression in the chunker. They are four old faults, and the first has nothing to do with it.

| Fault | Evidence | Rule now |
| --- | --- | --- |
| Added silence depends on what a server saw before. The edge filled a gap in the input, and a server that had just taken over did not know of one. | All four pairs had equal pictures and audio, and one side had 48 to 96 frames of silence more. | A chunk that is not one run of the origin's bytes has its digest in its name. No silence is added for the time before a discontinuity. |
| A leap of the timestamps by under 10 s, between keyframes, passed for a still picture. | A standby took over before it had shifted its timestamps: they went from 9.93 to 0.97 s, and half a second later to 10.5 s. | Where the take changes, or a packet announces a discontinuity, a step that the births do not show is a break. So is any skip, at once. |
| A mark between keyframes was lost in a rung whose version of that segment is empty. The chunk was then listed with 0 s. | The same playlist. | The origin repeats that mark until the next chunk begins. |
| Two lost seconds before a keyframe counted for the chunk before them, if the births were bunched. | A starved run listed 30 pictures with 3 s. | A long step before a keyframe is a break if it alone would raise the target. |

A digest would have given each server its own names for a stream without audio, since each began its silence at its own first picture. Such silence now lies on multiples of a frame's length, so servers agree
from their second second on. Where they still differ, a server redirects another one's name to its own chunk.

| Other options | Why not |
| --- | --- |
| Compute silence from the chunk alone | Audio may lag by 0.7 s, so a short chunk cannot tell whether it has stopped. Players stall at the holes. |
| Put all silence on the grid | It then no longer joins the encoder's audio exactly, and three tests of that failed. |
| A digest in every name | It changes every name for a rare case. |
| Shift the successor's waiting input too | Its spool has those bytes already. Without a tie the leap remains. |

**Cost.** One SHA-256 of each altered chunk. After a leap between keyframes, HLS lacks the pictures up to the next one.

**Tests.** `HlsSeams.*`.
