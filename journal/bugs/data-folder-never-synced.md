# The data folder's name was never synced

**How it showed.** strace showed `broadcast` make two folders and sync neither parent. No loss was seen.

**Cause.** The key's code made the folders, and the archive synced only those that it made itself.

**Fix.** Every start syncs the name of every level.

**Test.** `Recovery.SyncsTheNamesOfFoldersThatSomebodyElseHasMade`.

**Found by** an independent tester.

**Cost.** A sync for each level at a start. Not measured.
