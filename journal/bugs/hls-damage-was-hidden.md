# An HLS input hid missing packets

**Found by.** A test with ordinary packagers.

**How it showed.** A segment lacked seven packets of a keyframe. The export said nothing, and Chromium stopped there.

**Cause.** Frames are packed anew, with fresh continuity counters.

**Fix.** A gap inside a PES packet is passed on as a skipped counter. One between PES packets is not, since packagers count anew there.

**Test.** `HlsFrames.ThatLackPacketsStayDamaged`.
