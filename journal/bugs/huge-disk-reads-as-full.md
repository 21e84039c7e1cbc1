# A huge disk was called nearly full

**How it showed.** With 8 EiB free, the disk would be full in -103134687670 min.

**Cause.** The seconds overflowed as microseconds.

**Fix.** They are held to a century first.

**Test.** `DiskWatch.AHugeDiskLastsLong`.

**Found by.** An independent tester.

**Cost.** Not measured.
