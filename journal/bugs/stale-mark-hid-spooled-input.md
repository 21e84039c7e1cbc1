# After a power cut, synced input was never replicated

**How it showed.** The primary and etcd went down, and the standby lost its power 12 s later. All came back healthy. The primary's export exited 0 without the 315 pictures that only the standby had read.

**Cause.** A spool file is synced, but its `.held` mark is not. The next start offered and sealed only what the old mark named. A prune and an export's choice of files believed the mark too.

**Fix.** A mark is a lower bound. A start raises it to the file's last record (`raise_marks`), and a prune or an export looks at the file's end before it passes one over. `.sealed` and `writer` are now synced.

**Not chosen.** Syncing the mark would take three syncs for each write instead of one, and a cut between them would still leave it behind. Reading every file's end at a start is needless, since the next file's name proves most marks final.

**Test.** `Spool.AfterAPowerCut*`.

**Found by** the check of the recording.
