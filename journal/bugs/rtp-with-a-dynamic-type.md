# RTP with a dynamic payload type lost frames on a perfect line

**Found by** the check of changing inputs.

**How it showed.** With type 96 and an SSRC that has the byte 0x47, 8 audio frames were lost in 20 s, and the log blamed the network.

**Cause.** Only type 33 lost its header, and only if its bit for padding was true. The framer then took a byte of the header for a sync byte.

**Fix.** A header is whatever parses as one with type 33 or a dynamic one, and leaves whole TS packets. The first fix left a datagram alone if it also read as M2TS. A header and three packets are as long as three of M2TS, and the retest lost pictures that way.

**Test.** `RtpPayload.NeitherADynamicType…`.
