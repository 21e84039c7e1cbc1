# With open GOPs, browsers had no picture and the control room stayed green

**How it showed.** With x264's `open-gop` or `intra-refresh`, a page that joined said that it could not play the video. The organizer was told nothing.

**Cause.** Such keyframes are not IDR frames. We tried to start Chromium 156 from them, with WebCodecs and with mpegts.js, also without the leading pictures. Its decoder
refuses the keyframe, or fails on the next picture.

**Fix.** If keyframes have been no IDR frames for 10 s, the control room is red and says what to change, and `/healthz` is 503. At first one such keyframe was enough,
and a tester showed that closed GOPs have them too.

**Test.** `truth_test.mjs`, "a codec that browsers cannot play is named", and `Format.*`.

**Found by** an independent tester. **Cost.** An event for VLC and mpv alone is called failing too, as it is with HEVC.
