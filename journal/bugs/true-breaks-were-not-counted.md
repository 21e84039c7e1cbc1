# True breaks were not counted, and `--event N` gave the show after

**How it showed.** Nobody ended a pair's show, and two hours later a server ran one alone. When the first show's chunk was lost, all later numbers fell by one.
So they did after a plain prune, if the other server had then run a show alone too.

**Cause.** Both came with the [fix for false breaks](break-inside-an-ended-show.md). It left the break before a lone run to be noted by the prune, which a loss skips.
And where the segment before a break was gone, any run that named it passed for one that had gone on in time.

**Fix.** The break is noted at once again. Where that segment is gone, a run bridges the break only if the birth that it records shows that it came in time.

**Test.** `Straying.ABreakBeforeALoneShowOutlasts...` and `Straying.ALaterShowDoesNotBridge...` fail without the fix.

**Found by** an independent tester. **Cost.** Part of the older bug is open again: if a server left a show and ran a later one alone, numbers rise by one when the first is pruned. That needs no takeover: a standby that was killed and later runs alone is enough. [Other cases](lone-shows-after-a-takeover.md) are open too.
