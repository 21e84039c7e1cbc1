# A transcoder that can fail alone

**The problem.** Most encoders send one quality, so `broadcast --transcode` has to make the others. An FFmpeg child can die, hang or run short of CPU, and
none of that may cost the source or the recording anything.

| Design | Outcome |
| --- | --- |
| One FFmpeg copies the source and adds the rungs | Not built. The source would pass through the process that may fail, and be remuxed by it. |
| Send the source on at once, and add the rungs when they come | Not built. A switch point needs all rungs' keyframes side by side in one numbering. |
| Hold the source only at its keyframes | Not built. Births follow arrival, so each second would have a jolt of the transcoder's latency. |
| Hold it for the transcoder's measured latency | Not built. FFmpeg's start is its slowest moment, and every later change of the hold is a glitch. |
| **Hold it for a steady time, and merge what has come by then** (`RungMerger`) | Chosen. The hold is 250 ms and seven frames, which we counted rather than measured. |

The rungs have no B-frames, but take the source's distance of DTS from PTS, so that the DTS goes on evenly through a switch.

**Measured** on real processes on a busy machine, one run of 15 s each, with two or three rungs. The sources had 10, 25, 29.97, 30 and 60 frames a second, open GOPs,
interlacing, and timestamps that wrap. FFmpeg was 5.1, and once 9.0. In all six runs each rung had every picture and keyframe of the source, from the first on, within 3% of its bitrate.
With FFmpeg killed, and later stopped, a viewer of the source and the export lacked no picture. After a server was killed, the standby's export had all 1,208 pictures in both rungs.
Its viewers lost 1.4 s.

**What went wrong.** The rungs lacked their last pictures by SRT, though not from a file. FFmpeg gives those up only when its input ends, and SRT's close comes
after the hold. They are now written after the source's end. An encoder that reconnected at once was refused while that went on; it now waits.
On a busy machine FFmpeg missed the first keyframe, so the event began without a ladder, and a viewer lost 7 pictures when one formed. It now forms without waiting for a rung that has yet to begin.

**Cost.** End waits 1 s for what is held. A stop or a crash loses the held half second on that server, as it loses what is on the line.

## Rungs whose keyframes do not line up

They got only a warning. But all rungs line up at an encoder's first picture, so the ladder formed, and then had no further switch point: nobody could join any rung.
`RungReferee` now refuses the rungs that match least, at the top rung's third keyframe without a switch point. A rung that has had no keyframe of its own is spared,
since the top rung's may have been scene cuts. Each refusal triples the matches needed to return, so a rung whose timestamps match while its packets do not cannot flap for long.
Refusing the whole input would have cost the show and its recording.
