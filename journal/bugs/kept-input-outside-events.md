# An export left out what was kept in a new folder

**How it showed.** An origin kept input in a new folder, under a key that had been used before. The export lacked it, and succeeded.

**Cause.** The first segment in a new folder names one that is not there, which passed for a pruned beginning.

**Fix.** Nothing counts as pruned before a segment that begins an archive.

**Test.** `Kept.WhatWaitedInANewFolder*`. It has been seen to fail with the fix taken out.

**Found by** an independent tester.

**Cost.** Not measured.
