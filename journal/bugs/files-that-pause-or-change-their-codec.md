# Files whose tracks pause, or change their codec

**Found by** the check of the clients, and the list of known limits.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a pause of 12 s in one track of MPEG-TS, the sound was 12 s off for good. | FFmpeg takes a step of over 10 s for a break in all tracks. | The survey finds such a pause, and then FFmpeg closes up no step forward. |
| With FFmpeg 9, a pause of 9 s in the sound stopped the picture. | Its `-re` differs from that of 5.1. | `mixcast-ingest` paces every file itself. |
| MPEG-TS in which a PID changes its codec was refused. | FFmpeg would copy the new frames under the old codec. | It is sent as it is, like a live input. |

**What a review found.** The first pacer followed only the first program, and closed up a still of over 10 s. Each program now has a clock, and what FFmpeg leaves of a leap takes its time.

**A pause across a join.** Where timestamps began again during the pause, FFmpeg still closed it up, since the survey saw only the track's own step. It now measures a pause by the other tracks too. A limit of 8 s failed: FFmpeg's muxer writes a track's last frames at the file's end, which halves the pause. So 4 s are enough.
The cost: in such a file, a leap forward in all tracks stays in the timestamps, as in a live input.

**Test.** `product.files_as_shown`.
