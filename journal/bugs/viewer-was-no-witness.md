# A folder that was put back with its key exported a hole, and succeeded

**Showed.** A lone origin's folder and key came back from a backup, and no tracker had stayed up. The export lacked all that was published after the
backup, and exited 0, though a viewer had played it.

**Cause.** Viewers were not asked. They could not simply be believed, or any stranger could make a whole archive fail.

**Fix.** A segment's signature now covers its number, its birth and a hash of the rest, so 110 bytes prove that it was published. Viewers show this receipt
with a retelling, and once to each tracker after a restart. The origin notes it in the archive, also if it comes long after the start.

**Test.** `OriginRestart.WithAnOldDiskAndAnOldMarkAViewerKnowsWhatIsMissing`, `OriginRestart.AViewerThatWasPausedMeanwhile...`, `Restart.AViewer*`,
`Restart.AForgedReceipt...`.

**Found by.** An outside review.

**Cost.** The wire changes. A viewer hashes each segment twice, and keeps 224 bytes more. After a lone origin's restart each viewer sends each tracker 110 bytes more, once, and
each answer to the origin is 111 bytes longer. Not measured.
