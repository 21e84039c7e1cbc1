# Mending the joiner

Each row is one rule, with what showed the fault. "Simulated" seeds are those of `mixcast-lab failover --harsh`.

| Fault | Shown by | Rule |
| --- | --- | --- |
| Seven frames of audio came out of order, in silence. | 1 of 200 pairs of random packings, once its ties were proved | A clip carries its seam. Playback had searched for each seam by its first clip's number and size, which need not be unique. |
| A file that was sent anew to the other server passed for one showing. | `Replay.*` | The export names a tie between inputs that never ran at the same time, unless another tie shows that distance. |
| A takeover by RTMP with under 2 s shared was named, and its audio was not exact. | `TwoMuxers.OverRtmp…` | Moving content proves a tie if it lasts four times as long as the births are apart. |
| A late standby published old frames as another encoder's. | Simulated: 720771, 7710019, 910253, 911938 | It waits while its newest picture lies before any published shot on one clock, and not only before the last. |
| An exact splice was recorded as a guess. | Simulated: 720425 | Pictures that two takes have both published are no loop. |
| A whole export failed where the encoder had restarted. | Real servers: 1 run by RTMP, again with the same seed | At a break, a seam takes the offset at which the two takes come nearest. |
| The same, after a killed encoder had left tables before its last audio. | Real servers: 1 run by SRT | The break may lie up to 1.5 s behind the seam. |
| Pictures were missing and out of order, and the export failed. A restarted encoder had reached one server with the very next timestamp. | Real servers: 1 run by RTMP | A pause ends a shot if the continuity counter skips, or if a new log begins there with tables. |
| A short log of a ladder took the wrong video for the main one. | `PictureIndex.ARunThatEnds…` | It borrows the tables of its take, or of another log. |
| Further rungs were cut where the main one was. | Found by reading | Each gets its own cut, by the code for audio. |
| Every takeover with `--transcode` then failed its export. | Real servers: 3 of 3 runs | A rung whose bytes differ is cut at a keyframe that both takes have. |
| A frame of audio from before a gap came after the other take, and the export failed. | Real servers: 1 of 21 runs by UDP | The cut lies behind audio that the old take has long passed. |
| Two successors of one segment passed for a second showing. | Simulated: 910507 | A take that begins with an exact splice is no replay. |

## Random outages

Real servers had shown three faults around reconnections in an hour, so `Outages.*` now draws such days in memory: one restart of the encoder, and one outage on each
RTMP connection. Counts are exports that failed or differed, with noise for audio, all from seed 1.

| Rules | Count |
| --- | --- |
| Those above | 7 of 150 |
| Unique audio counts beside pictures; a known lateness proves a short tie; a gap in the video's counter ends a shot (measured together) | 8 of 400 |
| A shot ends where the PAT's and the video's counters are both 0, which also works between two logs | 1 of 600, a false alarm |

## Options and wrong guesses

- **The second showing.** Refusing such a tie in the live splice had given false alarms in 4 of 300 simulated schedules. The live stream is right either way, since the
  pictures do go on. So only the export doubts it, and it has the later ties to go by. It holds the video once, and `--take` gives the other showing.
- **Any unique picture proves a short tie.** A silent still from x264 has a few pictures that seem unique for its first seconds, and 1 of 12 trials took that for proof.
  The offset was right, but only by luck. Short ties now need most pictures to be unique, and a few unique ones need a margin of 4 s, where 2 s had been enough.
- **Remembering the standby's lateness from an older tie** did not mend seed 911500, so it was taken out again.
- **Letting FFmpeg keep SCTE-35.** Version 5.1 has no muxer support for it that we know of, and its times would not move with the pictures. A `.ts` file is now packed here, in 100 lines.
- **Using the edit list's holes beside the proof.** They are deleted. Their tests, run against the proof, showed one hole that it missed and one that it invented.

## Size

`media/alignment`, `media/frame_index`, `export/fills`, `export/seams` and the edit list's holes are gone. The joiner itself did not shrink: it has about 2,500 lines,
where a prototype had suggested 800. About a third reads pictures and cuts audio, which the prototype did only for FFmpeg's packing. Most of the rest orders
takes that share nothing, under wrong clocks, and for formats 1 to 3, which name no takes. One axis of time for all takes would replace `Order`, but the numbers
give only inequalities between takes, so it would not be shorter. That was reasoned, and not built.

## Not solved

In seed 911500 the timestamps step back inside a gap of the primary's input, and the standby is 7 s late. Two encoders leave the same evidence. The export fails.

If both servers lose the same moment with two muxers, the export may not warn of it: 2 of 40 rounds with `SEED=8101`. Warning wherever any version of the last picture had
shown a loss did not catch those.
