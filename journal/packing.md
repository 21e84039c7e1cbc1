# Packing MPEG-TS in the mesh

**Problem.** `overhead` compares the bytes sent with the TS bytes played, so it hid what TS itself wastes. On x264 and AAC at 2.5 Mbit/s, packet headers, stuffing and tables took 6.2% of a busy picture.
A calm picture at a constant bitrate was 59% filler, and that comes in a match break, just when joiners need upload.

## Where to pack

| Option | Gains | Costs | |
| --- | --- | --- | --- |
| Carry elementary streams, and mux again at the viewer | The PES headers too, 0.3 points | Played bytes would differ from the input's | Breaks promise 1 |
| Pack before the archive | Disk too | A new format of archives, and of the partners' copies | Not built |
| Sign the packed body, and send that everywhere | The HTTP stream too | Every client of the documented HTTP stream would break, and the page would need a second unpacker | Not built |
| **Sign the plain body, and pack only the mesh's blocks** | The mesh | A host holds both forms, 1.9 MB more at 2.5 Mbit/s, and packs once more to check | Built |

**The trap in the last one:** the signature does not cover the packing. A polluter could pack the same media another way. Its victim would verify that, vouch for mixes of the wrong blocks, and be banned by all its children.
So a receiver packs the media again, and takes any other blocks for poison (`PackedBody.AnotherFormOfTheSameMediaIsPoison`). The same rule lets a page relay what it got by HTTP.

## What it saves

Six seconds of FFmpeg's test patterns in 360p, x264 at 2.2 Mbit/s with AAC, each frame packed by itself. Every frame came back exact.

| Stream | Saved, % | Pack / unpack a frame, µs |
| --- | --- | --- |
| Busy, 30 frames a second, muxed as `mixcast-ingest` does | 5.3 | 5.6 / 3.5 |
| The same at 60 | 6.1 | 3.3 / 2.2 |
| Busy, FFmpeg's default muxer | 4.3 | 5.3 / 3.1 |
| Busy, with `-muxrate 3500k` (null packets) | 30.0 | 9.0 / 4.1 |
| Calm, `nal-hrd=cbr` | 69.3 | 8.3 / 3.1 |

The lab's source has no stuffing and no filler, so it saves only the 2.1% of the packet headers, and the simulator assumes just that. **So the lab's figures understate the gain by 3 to 4 points.**
Simulated, 200 viewers in heavy churn, three seeds, with the shorter statuses below: overhead went from 19.9 to 17.7%, and decode p99 from 336 ± 20 to 351 ± 19 ms.

Hosts still book by the plain rate. Filler ends without notice, so the room that it frees goes to repairs and joiners, and to no new subscription.

## Headers

A status lost 7 bytes of its holdings, whose high bytes are nearly always ones, and 4 of each subscription's start. By arithmetic that is 0.2 points.
A coded packet's other 72 bytes were left alone:

| Could go | Points | Why not |
| --- | --- | --- |
| Half of the 16-byte tag | 0.6 | It weakens the link's authentication, and leaves Noise |
| 3 of the segment number's 6 bytes | 0.25 | It needs state that both ends agree on, and numbers jump at a failover |
| The coefficients, for a seed | 0.5 | A mix of mixes has no seed |

IP and UDP take 2.2 points whatever we do.
