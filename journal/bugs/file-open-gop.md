# A file with open GOPs gave joiners no picture

**How it showed.** A viewer that joined 4 s into an .mp4 played 631 pictures, of which none decoded.

**Cause.** FFmpeg repeats H.264's parameter sets only at IDR frames, but marks every keyframe as a place to start.

**Fix.** For files that keep them in the header, they are put before every keyframe.

**Test.** `tests/product/odd_input_test.mjs`, "a file with open GOPs".

**Found by.** An independent tester.

**Cost.** One run of ffprobe at the start, and some 40 bytes a keyframe.
