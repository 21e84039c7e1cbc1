# LATM and Opus could not be exported to some formats

**How it showed.** AAC in LATM gave no .mp4, and a .mov whose sound no player knows. Opus gave no .mov, and the reason was empty.

**Cause.** Sound was copied whatever the format. The reason was the last error in FFmpeg's log, which is an empty line.

**Fix.** Such sound is encoded anew, and the export says so. A failure quotes the last three errors that are not empty.

**Test.** "sound that the file's format cannot hold is encoded anew", in `tests/product/export_test.mjs`.

**Found by.** An independent tester.

**Cost.** Not measured.
