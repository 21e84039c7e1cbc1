# A test of kept input failed now and then

**How it showed.** `Queueing.AFileThatIsGoneDoesNotHoldUpTheRest` failed once, on a tmpfs.

**Cause.** A file that was nearly full could take another whole megabyte, so the files' sizes went by when the keeper's thread woke. That is by reading.

**Fix.** A write takes only what its file has room for.

**Test.** That test, unchanged.

**Found by** a developer.

**Cost.** None.
