# A test failed while it copied a running origin's folder

**Found by** CI, under the sanitizers.

**How it showed.** `OriginRestart.WithAnOldDiskAndAnOldMarkATrackerKnows…` threw "No such file or directory" once.

**Cause.** By reading, a file went away between the folder's listing and its copy. The message does not name it.

**Fix.** The test's backup skips a file that has vanished. Its assertions are unchanged.

**Test.** That test.
