# A prune that overtook `archive list` made it fail

**Found by** the check of the promises, once, in its story `pruning` under load (O5).

**How it showed.** While a list ran, the server restarted with a smaller `--keep-mb`. The list had the old beginning, lacked 278 segments behind it, and exited 1 with "cannot open" and "segments are missing". The archive had lost only what it was told to prune.

**Cause.** The list printed as it read, and the reader excuses a vanished chunk only before its first segment. The first guess, a recent change to retention, was wrong.

**Fix.** The list is read first and printed afterwards, so a slow pipe no longer holds it back. If it is not whole and more was pruned meanwhile, it is read anew, at most four times in all. Holding the files open, as an export does, would not do: on a nearly full disk a prune empties them.

**Cost.** The first line comes later, and the list takes about 160 bytes of memory for each segment (computed).

**What is left.** An export's first reading uses the same reader. If a prune overtakes it, it should fail likewise and succeed when repeated; that was not tried.

**Test.** `OvertakenList.*`. With a single reading, `IsThatOfWhatStays` fails with the same two messages.
