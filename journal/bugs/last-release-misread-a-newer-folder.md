# The release before exported a newer folder's hole with exit 0

**Found by** a test of the operator's tools.

**How it showed.** 2f768ab7 opened a folder of b2691eab, ignored its `T.apart`, and exported a known hole with exit 0: 3 of 3 runs.

**Cause.** The format rose with the records' fields, and not with new markers. A program ignores a name that it does not know.

**Fix.** Chunks and spool files are of format 5, which both releases refuse. An assertion beside the table of markers demands a new format for the next one. [The options](../stored-files.md#the-format).

**Test.** `Recorded.ReadsAChunkOfTheFirstFormatButWritesNone…`, and `ReleasedArchive.*/b2691eab` for the other direction.

**Cost.** There is no way back once this version has recorded in a folder. Folders that b2691eab wrote stay open to 2f768ab7.
