# Times counted from the first published frame

**How it showed.** `--from 0:02` did, though the event's export began 12 s earlier, with kept input.

**Cause.** Times were worked out from segments alone.

**Fix.** An event begins with the keyframes of the kept input before it. If their births do not fit, a time into that event is refused.

**Test.** `Kept.TimesCountFrom*` and `Kept.NoTimeCountsFromKeptInputWhoseClockWasWrong`, which have been seen to fail with the fix taken out.

**Found by** an independent tester.

**Cost.** Not measured.
