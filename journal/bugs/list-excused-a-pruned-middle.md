# `archive list` succeeded with a hole in mid-event

**How it showed.** It did where [the export failed](pruned-middle-exported-well.md) for a pruned middle. If the hole was 30 minutes long, the export succeeded too, with half of the event.

**Cause.** `list` knew numbers, but no events. And so long a hole looked like the break between two events.

**Fix.** Both commands use one rule. A pruned hole after an event counts against it, unless a note shows that the event had ended or broken off.

**Test.** `Aging.NorOneThatReachesIntoLaterTerms` and `Aging.NorOneThatIsAsLongAsABreak`. Both were seen to fail without the fix.

**Found by** an independent tester, and the long hole by a developer.

**Cost.** `list` indexes the frames as an export does (not measured).
