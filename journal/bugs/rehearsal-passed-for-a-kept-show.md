# `--event last` gave the rehearsal, if the show had only been kept

**How it showed.** It succeeded, without a word of the show.

**Cause.** Events were worked out from segments alone.

**Fix.** At first that export failed. [Now](kept-show-had-no-number.md) it gives the show.

**Test.** `Kept.ARehearsalDoesNotPass*`. It has been seen to fail with the fix taken out.

**Found by** an independent tester.

**Cost.** Not measured.
