# An export gave all sound the first encoder's quality

**How it showed.** An event that began from a phone was exported as mono at 16 kHz throughout.

**Cause.** Sound that changes its format is encoded anew, and FFmpeg keeps to its first frame's.

**Fix.** It is told the highest rate and the most channels of the track, and at least stereo at 48 kHz.

**Test.** "sound that is encoded anew has the best rate and channels of its encoders", in `tests/product/export_test.mjs`.

**Found by.** An independent tester.

**Cost.** Not measured.
