# A prune took a hole for a break

**How it showed.** A server lacked over 30 minutes of an event, and was pruned before it had caught up. From then on, later events had numbers that were one too high. Partners copy that note.

**Cause.** A prune notes each long break, for archives from before the notes, and looked only at the births.

**Fix.** It notes none where segments may be missing.

**Test.** `Proof.APruneTakesNoHoleForABreak`.

**Found by.** An independent tester, as a suspicion.

**Cost.** In an archive from before the notes, a true break right at a hole is not noted, so a prune beyond it lowers the later events' numbers.
