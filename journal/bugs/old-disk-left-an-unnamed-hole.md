# An export succeeded with the hole of a folder that was put back

**How it showed.** A lone origin went on from a backup, and what it had published since was missing without a word.

**Cause.** Only the key's mark could expose an old disk, and it is usually in the same folder.

**Fix.** The origin tells the trackers its highest number, and a run's first segment names what they know of. The hole fails on stdout too.

**Test.** `OriginRestart.WithAnOldDisk*` and `Harmed`.

**Found by** an independent tester and an outside review.

**Cost.** Protocol version 4, with six more bytes in a claim and in a status.
