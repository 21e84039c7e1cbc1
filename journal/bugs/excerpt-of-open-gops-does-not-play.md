# An excerpt of open GOPs does not play in Chromium (open)

**Found by** the retest of the fixes for inputs.

**How it showed.** With x264 and `open-gop=1`, `export --from` exited 0 with an MP4 of which Chromium played nothing (3 of 3 runs). The whole export plays.

**Cause.** Probably that the excerpt begins at a keyframe that is no IDR picture.

**Fix.** None; there was no time.

**Test.** None yet.
