# A wrong folder passed for an empty archive

**How it showed.** `archive export`, `list`, `events` and `prune` exited 0, without a word, in a folder that no origin had ever used.

**Cause.** Nothing was known to be missing there.

**Fix.** They fail unless the folder has a chunk, kept input, a note or an origin's mark. One that an origin has used, with nothing in it, is whole, and they say that it is empty.

**Test.** `ServersFiles.AFolderThatNoOriginHasUsedIsNoArchive`.

**Found by** an independent tester.

**Cost.** A changed exit status.
