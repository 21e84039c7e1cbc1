# A restarted x264's first keyframe was taken for a repeat

**How it showed.** If an origin and x264 restarted within 8 s of that encoder's start, viewers skipped its first keyframe, and had no picture until the next.

**Cause.** Viewers know a picture by its first 512 bytes, and x264 begins with some 700 bytes of its own settings.

**Fix.** Of keyframes they also compare the next 1,024 bytes, as far as both segments have them.

**Test.** `TwoTerms.APictureThatOnlyBeginsLike...`.

**Found by** a developer, in a rerun with real processes.

**Cost.** 1 kB for each keyframe among a viewer's last 1,024 pictures.
