# An export replaced a file that came while it ran

**How it showed.** Two exports with one `--out` both exited with 0, and the file held only one of them.

**Cause.** The name was tested at the start, and taken by a plain `rename` at the end.

**Fix.** `RENAME_NOREPLACE`. On a file system without it, the name is first created with `O_EXCL`.

**Test.** `DraftFile.NeverReplacesAFileThatCameMeanwhile`.

**Found by.** An independent tester.

**Cost.** The later export fails, and must be run again.
