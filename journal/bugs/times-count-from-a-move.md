# After a move to a new folder, times counted from the move without a word

**How it showed.** An origin went on in an empty folder in mid-event. `--from 10:00` counted from there.

**Cause.** That folder cannot know whether the event began earlier, so the time is not refused. Nothing said where it counted from.

**Fix.** The export says so.

**Test.** `Proof.AnExportSaysThatTimesCountFromAMoveToANewFolder`.

**Found by** an independent tester.

**Cost.** None.
