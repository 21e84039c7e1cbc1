# An RTMP message is not a picture

**The problem.** The remuxer began an access unit for each message, put the sequence header's parameter sets before each keyframe, and took four
bytes of extended timestamp from every chunk. On real processes, each of these failed under a green badge:

| Encoder | Before | Now |
| --- | --- | --- |
| New SPS and PPS once, inside a keyframe | every later picture garbled | 0 of 600 |
| No extended timestamp in chunks of type 3 | 241 of 540 pictures recorded | 540 |
| A second audio track | refused, for a false reason | carried |
| An SEI in a message of its own | no picture in the page | it plays |

**When is a picture whole?** An SEI or a parameter set simply waits for its slice. But nothing marks a picture's last slice.

- Waiting for the next picture is always right, and costs every stream a frame: 33 ms at 30 frames a second.
- Counting macroblocks would need the slice data decoded.
- Chosen: send at once, until a picture proves to have had more. Its rest follows in a PES packet without a timestamp, which is legal. Only such an encoder then pays the frame.

**Extended timestamps.** Comparing the four bytes in every chunk can mistake payload for a timestamp such as `01 00 00 00`. So one chunk that lacks
them settles it for the connection.

**Set Peer Bandwidth** is 1 GiB, not the usual 2.5 MB. An encoder may answer by asking for acknowledgements at that interval, and anything sent to
an encoder that has closed makes its kernel drop the video that it still holds.

**Not changed.** The PCR still equals the DTS.

**Test.** `RtmpPackings` packs real H.264 and HEVC in 400 seeded ways, and compares every NAL unit and timestamp.

# Parameter sets that come once in MPEG-TS

A joiner of such a stream decoded 0 pictures, and now 630 of 630. Adding the sets at each player would be needed in four places, and a joiner has never
seen them. So `mixcast-ingest` adds them. It rewrites one TS packet into two or three, and moves that PID's continuity counters on; remuxing the
picture would hold it until the next. Packets that are sent twice broke the first version in 11 of 200 packings, since the copy no longer matched.

# Keyframes of several programs

With B-frames at 60 and 15 frames a second, FFmpeg's keyframes of one moment have different DTS, and 0 of 4 were switch points. `KeyframeAligner` makes
that 4 of 4. Holding each until all the others have come would stop a program whose keyframe has no partner, as at a scene cut. So the wait ends once
the others' DTS has passed its PTS, and after 0.5 s at the latest. A short hold at each keyframe remains, which shows in the births.
