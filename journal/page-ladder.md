# The page plays a ladder

The page had played a ladder only from the origin's mesh, and nobody had looked at a switch in a browser. It had to take rungs from the HTTP stream too,
and a page without UDP needed a rule of its own for choosing them.

All real figures are from headless Chromium 156 on a machine at load 50 to 130. The ladder is x264 with B-frames, at 1,200, 500 and 150 kbit/s, with two
languages and a keyframe each second. Unless a section says otherwise it comes through a real edge, 80 ms away. The luma of each drawn picture is compared with
FFmpeg's, and the audio is metered at the loudspeaker (`tests/product/ladder_page.mjs`). Each row is one run.

## Stepping down on the HTTP stream

A live stream arrives at its own bitrate, so its rate says nothing until a queue stands. Clock frames reveal the queue, also while the encoder pauses.

Asking the server to change the open stream is too slow for this. By arithmetic, up to a keyframe interval of the old rung must still pass the narrow line,
which takes 4 s after a fall from 2,500 to 800 kbit/s. So the page drops its buffer from the newest unplayed switch point, closes the stream, and asks for that point in a lower rung.
That cannot lose a picture, but it stalls if the buffer is short.

| Delay on the stream | Rule | Downlink | Request after | Freezes |
| --- | --- | --- | --- | --- |
| 1.2 s + keyframe interval | measure for 300 ms once the queue is 200 ms | 650 | 1,240 ms | 383 ms |
| the same | begin to measure at 80 ms | 650 | 890 ms | 510 and 363 ms |
| 2.7 s | the same | 700 | not logged | none |

Quicker detection alone gained nothing that one run could show. A new connection through the old one's queue takes about 0.8 s, and the cut gives up as much as a second of good video.
The delay stops at 2.7 s, since a viewer that is over 3 s behind counts as badly served. With a keyframe every 2 s, a sudden fall can therefore still stall.

On virtual time, a line that stopped for a second was taken for narrow. A silence of 500 ms now begins the measurement again.

## Climbing back

The first plan was to read the bandwidth from how fast a keyframe arrives. It was not built: a low rung's keyframe fits in one TLS record, and so arrives in one read.
The climb itself is the probe, and the buffer hides a failure. On virtual time, a line that stays narrow for 110 s costs three failed climbs and no stall.

The first version named the wanted rung in each request. That pinned it, so an edge that was short of bandwidth could not step its streams down. The page now gives a height.

## Two sources in two rungs

The stream and the mesh choose apart, and the splicer goes over at a keyframe. Making the stream follow the mesh would undo a step down for the downlink.
The viewer now sends the page the numbers of empty versions too. Without them the page cannot know that the mesh's rung is whole up to the edge's keyframe.

## What real browsers showed

| Fault | Cause | Before | After |
| --- | --- | --- | --- |
| Media Source lost pictures at a switch (loopback) | mpegts.js appends its held pictures behind the new initialization segment | 1 or 2 lost at 25 of 29 switches, and a stall of 2.9 s at another | 0 of 29; WebCodecs always 0 |
| Holes in the audio while the delay grew | FFmpeg sends audio in batches of 360 ms. At 8% slower, each came 29 ms later than the last, against a margin of 15 | 16 holes of about 45 ms in 18 s | 4 with a cushion that grew slowly; none once it was taken at once |
| A climb back to an earlier rung lost a second | The viewer's repeat filter compared serials of two rungs | 32 pictures, 3 of 3 times | 0 |
| A step down in the mesh lost pictures even at a delay of 3 s | The new swarm began at its next keyframe | 16 pictures | 0 |

The cushion costs half a batch of delay, and nothing for encoders that send audio frame by frame. mpegts.js has no option for its fault, so `held_pictures.js` reaches into it.
A muxer of our own would have to cover five audio codecs and HEVC.

## An edge's death

A page waited 2 to 6 s before it asked for the stream, as long as it heard its neighbors. That keeps a pause of the encoder from sending the whole audience to the edges.
A ping to the shard tells the two cases apart. Eight Chromiums, six of them in the mesh, before shards had a second edge (`bench/edge_death.mjs`):

| | Stream asked for | Pictures lost by each | Frozen |
| --- | --- | --- | --- |
| By patience | after 3.5 s or more, or never | 60 to 86 | 2.3 to 3.4 s |
| By a ping (two runs) | after 0.5 to 0.6 s | 0 | 0 |

In those two runs a page's audio still had up to 1 s of holes in 20 s, at scattered times. Sixteen Chromiums did not fit on the same eight cores. Their pictures were exact, but those
in the mesh lost 13 to 64% of them, before the death as well as after it, and some were silent for half a minute. Those on the HTTP stream lost none. That was not traced.

That needs video in hand, so behind edges the viewer plays at least 1.2 s behind. Setting this from the start was a mistake: the viewer and the splicer then both slowed down by 8%,
and met only after 9 s of double download. It is now set after the handover. Together with giving the viewer the stream's segments, the stream closed 3 s after the page opened instead of 10.
Those two changes were not measured apart.

The viewer gets the stream's segments only until four lanes have a supplier. The stream is quicker than the mesh, so feeding it for longer would hide the mesh's true delay.

## The start

In the simulator, the video behind a keyframe of 150 kB came 90 to 290 ms after it, in TCP's next flight. Waiting for 200 ms of video moved the real median from click to moving picture
from 0.74 s (11 joins) to 0.83 s (15), where keyframes were small and no start had frozen for over 87 ms. So only a keyframe of over 50 kB waits.

The page grew from 28 to 34 kB compressed, which still fits TCP's first two flights. The caption decoder is fetched only for a stream that has captions.
