# RTP with a dynamic payload type lost frames on a perfect line

**Found by** the check of changing inputs.

**How it showed.** With type 96 and an SSRC that has the byte 0x47, 8 audio frames were lost in 20 s, and the log blamed the network.

**Cause.** Only type 33 lost its header, and only if its bit for padding was true. The framer then took a byte of the header for a sync byte.

**Fix.** A header is whatever parses as one and leaves whole TS packets.

**Test.** `RtpPayload.NeitherADynamicType…`.
