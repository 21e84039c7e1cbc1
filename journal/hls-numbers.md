# HLS chunks that all servers number alike

## The problem

Each relay counted chunks from its own start, so two relays that started 15 s apart numbered one chunk 7 or 8 apart, and a player could not change between them.
The target duration grew from 1 to 2 after scene cuts. A timestamp that stepped back by 2 ms cost all pictures up to the next keyframe. Audio that stopped stalled the picture.

## Numbers

| Option | Verdict |
| --- | --- |
| The number is the birth divided by a fixed length | Not built. It needs no state, but a playlist's numbers must be consecutive, and a slot may have no keyframe. Servers could not agree on discontinuities either. |
| Every segment carries its chunk's number | Not built. It changes every packet's size, for something that happens once a second. |
| The origin marks the segment that begins a chunk | Chosen. The mark has 11 bytes behind the TS packets, where the signature covers it and the size tells that it is there. |

A standby runs the same `Chunker` on its copies, and corrects its numbers by the acting origin's marks. A lone origin that restarts knows no earlier mark, and counts from the clock.
Its relays then replace their playlists, once the new chunks last three target durations. **That has a cost:** after a kill and restart, Chromium's HLS player stood still for 5.1 s,
against 1.2 s when each relay counted for itself (real processes, one run each, on a busy machine). So it now keeps its last mark: see [hls-ladder.md](hls-ladder.md).

## The target duration

RFC 8216 forbids it to change, and no chunk may be longer, but nobody knows the next keyframe interval.

| Option | Result with Chromium, keyframes at 0 s, 1 s and then every 8 s |
| --- | --- |
| Fix the target, and cut between keyframes where needed | A player that joins at 6 s plays on at 30 pictures a second. One that joins at 14 s ends with a parse error. |
| The same, with the SPS and PPS in front of each chunk (through a proxy) | The same error, in two runs of two. |
| Begin at 2 s, and grow only if an interval is longer | Chosen. Every chunk has a keyframe. The rule is broken only by an interval above 2 s that is longer than all before it. |

The first option was built in the belief that players wait for the next keyframe. Chromium does not.

## Audio that stops

Players wait for every track in the PMT. Taking the track out would be a change of tracks, which is itself fatal to some players. So after 1 s without audio,
the relay writes silent AAC frames in the track's own format. With a gap of 6 s in the audio, Chromium played 30 pictures a second throughout (one run). Other codecs are not filled.

## Audio that starts late

RTMP has no list of tracks, so audio that began 11 s late added one, and Chromium stopped for good in spite of the discontinuity. Now HLS lists an AAC track for every
stream by RTMP from its start, and fills it with silence (`AudioSlot`). Chromium then showed 28 pictures a second, against none (one run each).
Declaring that track at the origin would have made every show without audio amber, and put an empty track into its recording.

## Chunks that a server has missed

A playlist's numbers are consecutive, so a relay listed a placeholder for each missed chunk, and served the PAT and PMT under its name. That broke the promise that
every chunk is the encoder's stream from a keyframe on. Placeholders also counted towards the three chunks that Chromium needs, and towards a rung's `BANDWIDTH`.

A mock server with chunks of 1 s missed two, or nine. The table has the seconds for which each player stood still in 30 s, and the packets that FFmpeg 5.1 read.
Each cell is one run, on a busy machine, with Chromium 156 and hls.js 1.7.5.

| Design | Chromium | hls.js | FFmpeg |
| --- | --- | --- | --- |
| `EXT-X-GAP`, with the tables as its media | 0.8; 7.6 | 0; 3.6 | all |
| **`EXT-X-GAP`, and 404** | 0.8; 7.5 | 0; 3.4 | all |
| `EXT-X-GAP`, and 204 | 2.6; 7.6 | 0; 3.8 | all; 180 fewer |
| No gap: a new playlist once it has three chunks | 2.8; 8.5 | 0.6; 4.7 | all |
| The same, once it lasts three target durations, as RFC 8216 asks | 4.8; 12.5 | 0.6; 7.4 | all |

We had assumed that Chromium ignores the tag and fails at a 404. It never asked for a gap. Only FFmpeg did, and it went on with the next chunk.
Numbering the next chunk as the first missed one was not built, since that relay would never agree with the others again.
