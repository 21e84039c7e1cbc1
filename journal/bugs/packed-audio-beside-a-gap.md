# Beside a gap in both inputs, an export lost or repeated audio, or had a torn picture

**Found by** a review of the patcher. A test that cuts both inputs at any TS packet, with three muxers and four codecs, then showed 291 faults in 480 gaps, each exported in two ways.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Up to 46 frames of MP2 or AC-3 were missing, or up to 9 came twice. | The patcher compared whole PES packets, which two muxers fill differently. | It compares frames. |
| The first AAC frame behind the gap was lost. | A torn PES packet got a corrected length, so its last frame seemed to go on in the next. | It keeps its length. |
| A file lacked the whole frames of a torn PES packet. | The packet was dropped as one. | Its whole frames stay. |
| A picture was torn, though the other input had it whole. | The version with more bytes won, and the end of a later picture counted among them. A loss of 15 or 16 packets does not show in the counter. | Only bytes before the loss count. Stuffing shows which version came to its end. |
| The same in a lower rung. | The patcher only added. | It replaces a torn unit. |
| Nine frames came 1.4 s early. | A loss of 16 packets joined two PES packets. | They are known by their bytes, and moved. |
| A lower rung's picture had the end of a later one (1 of 120 gaps with DTS). | A loss of 16 packets began just behind it, and the longer version won. | Bytes behind the stuffing show that. |
| A whole export failed. | A second splice looked for common audio only before the gap. | It looks behind it too. |

**Test.** `join.PackedGap.*`.

**Wrong guesses.** Removing the early frames changed nothing, since the export's own take put them back. It is now compared first.
A version that leads on to the scene's next picture seemed safe from a gap, but that picture may lie behind one.

**LATM and DTS** are compared by frames too. Only some frames of LATM tell their length in time, so a track is split once all of it has been read.
DTS-HD, and LATM of `audioMuxVersion` 1, are still compared by PES packets.

## The pictures that an export lacked after two outages

The standby's RTMP line was cut for 16 s, and the primary's 8 s after that. We compared the export with both servers' takes, in one run on real processes.
It lacked 83 pictures, and warned. No server had received 67 of them, since the encoder had not yet reconnected to the standby. The other 16 came before the new connection's first keyframe,
so nothing decodes them, and `--take` has them. It had every audio frame that either server had received.
