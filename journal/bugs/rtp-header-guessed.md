# RTP with packets of 204 bytes lost data on a perfect line

**How it showed.** Half of the pictures were wrong, and the log blamed the network. With RTP inside SRT, all were.

**Cause.** The header's length was guessed from the datagram's size and one byte of the payload. SRT did not look for RTP.

**Fix.** `without_rtp_header` reads the length and the padding from the header, for UDP and SRT.

**Test.** `RtpPayload.*`.

**Found by** the check of inputs and ladders.
