# A backup of a running server exported half of a match, with exit 0

**Found by** a test of the operator's tools.

**How it showed.** A standalone server's folder was saved with `tar` in mid-match. The backup exported 206 of 480 published pictures without a word, and after a start on it End was 200: 3 of 3 runs.

**Cause.** A folder could tell that it was a copy, but only a server with partners asked. Alone, a backup looked like a crash, and the key's mark in it was just as old.

**Fix.** `newest` says whether the server is running. A copy that says so has a hole at the end of an event without an End, and a start stores that as `T.copied`. [The options](../stored-files.md#a-copy).

**Test.** `HotCopy.*`.

**Cost.** A copy of a crashed server's folder looks the same, so its last event now needs `--accept-holes`. Moving the folder within its file system, or starting and stopping the server before the copy, avoids that.
