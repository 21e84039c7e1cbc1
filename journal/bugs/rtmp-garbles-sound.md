# RTMP turned some surround sound into garbage

**How it showed.** AAC in 5.1(side) was on air, and none of it decoded.

**Cause.** An ADTS header has three bits for the layout, and we dropped whatever did not fit.

**Fix.** A configuration that ADTS cannot state is refused, with the reason. Malformed frames that are left out are counted in the log.

**Test.** `Remuxing.RefusesAacThatAnAdtsHeaderCannotState`.

**Found by.** An outside review.

**Cost.** Such an encoder must send stereo or plain 5.1, or use SRT.
