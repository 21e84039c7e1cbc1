# An erased mark made an export lose video, and exit 0

**Found by** a test of the servers' limits.

**How it showed.** The standby's input filled a gap of 0.25 s in event 1, and event 2 followed. With that file's `.held` or `.owed` erased, the export lacked the gap and blamed the encoder's line: 4 of 4 runs.

**Cause.** Of a mark and its twin the higher one counts, and that was the erased one. It placed the file outside the event, so the file was never opened.

**Fix.** [A mark shows its damage](erased-mark-crashed-the-primary.md). The twin then counts, and without either the file itself is read.

**The same mistake elsewhere.** `KEY.used`, `rank`, `rung-names`, `chunk-mark`, `announced`, the settings and the reports took a flipped bit for the truth. One in `KEY.used` could put the next segment numbers beyond 48 bits.
Retention read a chunk's first birth without its tag, and a birth in the far future would have given up every spool file. All of these are now checked. The key file is not: a flipped digit there is another channel, which shows in the link.

**Tests.** `DamagedFile.*` and `FlippedBit.*`.

**Cost.** Retention reads a chunk's first record where it read 31 bytes. An edit of `api/settings.json` by hand now counts as damage, unless the member `checksum` is removed too.
