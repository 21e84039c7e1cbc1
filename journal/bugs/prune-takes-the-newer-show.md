# A prune removed the newer show first

**How it showed.** A standby that had missed a term ran the final without its partner. Once both had met again, a prune removed the final and kept the semifinal.

**Cause.** That server cannot know of the missed term, so the final has lower numbers, and a prune went by numbers.

**Fix.** `archive prune` and `--keep-mb` also keep the newest bytes by birth, and all that is numbered above those. [A later change](full-disk-took-the-newer-show.md) made all retention go by age.

**Test.** `Proof.APruneKeepsTheLatestShowWhateverItsNumbers`.

**Found by** an independent tester.

**Cost.** Not measured.
