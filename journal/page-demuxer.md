# The page's demuxer, and tracks that do not wait for each other

**Problem.** The page took a PES packet for a frame, and read only tables that fit one packet. Legal streams then showed 0 to 2 pictures a second
(a keyframe in three PES packets) or were mute (AAC across PES packets). mpegts.js, which plays on plain HTTP, has the same assumptions, and stalls
for good when audio that the PMT lists stops.

## When is a picture whole?

| Option | Right for every packing | Adds |
| --- | --- | --- |
| At the end of its PES packet (before) | no | nothing |
| The same, until the stream proves that wrong once | no: the first split keyframe is already lost | nothing |
| Only after a GOP of whole packets, and below the largest size seen | no: a muxer may split any picture | nothing, usually |
| **When the next picture's first NAL unit comes** | **yes** | one frame, 33 ms at 30 fps |

Only the last was built; the middle two fail on paper. A frame is 2% of the 1.5 s that a browser plays behind. The last picture before a pause
or a break has no successor, so it is taken once its PES packet has ended and 250 ms of stream have passed, or the stream has ended. One that
has no stated length and exactly fills its last packet cannot be told from a cut one, and is not shown. Seed 119 of the random packings found that.

## Media Source

We could have written our own fMP4 muxer and dropped mpegts.js. But that library also does HEVC, MP3, Opus and AC-3, and knows browsers' quirks.
So the demuxer's frames are packed again as the plainest MPEG-TS, in 60 lines, and mpegts.js sees nothing else. It is now fetched only by pages that need it.

A Media Source plays only where all its tracks have data. Filling a gap with silent frames needs one such frame for each codec and layout, and still has
to wait until audio is known to be missing rather than batched, which is 1.2 s. So the player reopens with the tracks that there are. A stop costs that wait once.

## Audio far from the video

Audio more than 2 s from the pictures used to be dropped, under a badge that said "Live". Now it keeps its timestamps up to 3.5 s, as far as that leaves the
picture younger than 6 s. Beyond that its clock is taken to be unrelated, and it is shifted to the pictures that it arrives with.

## Safari

The wake lock, the audio session, the `interrupted` state and the output latency were written from WebKit's source and bug reports, and tested against stand-ins.
No Safari or phone was run. The latency rule does not ask which browser it is: it adds `outputLatency` when the output timestamp plainly leaves it out.
