# An event's middle passed for pruned

**How it showed.** It did in a backup whose hole spanned takeovers, and after a prune of an event whose second half had lower numbers. The export succeeded.

**Cause.** A hole was judged by its last number alone.

**Fix.** A pruned hole inside an event, or at its end, fails the export. [So does `archive list`](list-excused-a-pruned-middle.md).

**Test.** `Aging.NorOneThatReachesIntoLaterTerms`, which was seen to fail without either half of the fix.

**Found by** an independent tester.

**Cost.** After such a prune the event needs `--from` or `--accept-holes`.
