# An export lost sound without a word

**How it showed.** After one read error in FFmpeg, an export exited with 0 and had 180 of 938 frames of sound.

**Cause.** FFmpeg logs the error, takes it for the input's end, and exits with 0. We counted only pictures, and looked for two phrases in
its log.

**Fix.** A read error fails the export, and leaves no file. Any other error that the program logs in its own name makes the export
incomplete.

**Test.** "an export fails if FFmpeg cannot read all of the sound", in `tests/product/export_test.mjs`.

**Found by.** An independent tester.

**Cost.** The tests need strace.
