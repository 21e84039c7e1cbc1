# Exports left out kept input, or counted past it

**How it showed.** Three exports succeeded wrongly. One lacked what an origin had kept in a new folder, under a key that had been used before. `--event last` gave the rehearsal
when the show after it had only been kept. And `--from 0:02` counted from the first published frame, though the event's export began 12 s earlier.

**Cause.** The first segment in a new folder names one that is not there, which passed for a pruned beginning. Events and times were worked out from segments alone.

**Fix.** Nothing counts as pruned before a segment that begins an archive. `--event last` fails, and says how to get the input, if some was kept after the last end and does not just go on from it.
An event begins with the keyframes of the kept input before it. If their births do not fit, a time into that event is refused. [A later change](kept-input-in-wrong-event.md) replaced these cases by one rule.

**Test.** `Kept.WhatWaitedInANewFolder*`, `Kept.ARehearsalDoesNotPass*`, `Kept.TimesCountFrom*` and `Kept.NoTimeCountsFrom*`.

**Found by.** An independent tester.

**Cost.** Not measured.

The unit tests named here have been seen to fail with their parts of the fix taken out.
