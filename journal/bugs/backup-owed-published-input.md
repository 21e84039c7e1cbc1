# A backup's export failed for kept input that had been published

**How it showed.** The backup got a file's `.owed` mark, and came too late for the file. No later copy mended that, unless it deleted too.

**Cause.** [The mark](kept-file-lost-with-its-mark.md) was taken back by removing it, which a backup that is added to never learns.

**Fix.** `input/needless` lists the files that were removed because the archive has their frames, and a mark of one of those counts for nothing. What was given up for room or pruned is never in it.
Like `newest`, it must be copied after the fact: a backup of a running server may need a second pass.

**Test.** `Kept.ABackupTakenWhileKeptInputIsPublishedIsWhole`. It was expected to fail before.

**Found by** an independent tester.

**Cost.** 41 bytes for each such file, of up to 1 MB. They are never freed.
