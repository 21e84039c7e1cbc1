# "Ended" was shown beside an ended partner, and no end was stored

**How it showed.** A server was restarted within 10 s of an End, and got a new show, which was ended before it had been elected. That show's export failed, and the next was merged with it.

**Cause.** It took its partner's end of the earlier event for its own, and left. Nothing said when its kept input had been ended.

**Fix.** A server that leaves for an end from before its start, and has had input, stores the time of its own end.

**Test.** `product.standby_end`: "an End on a server that has just started...".

**Found by** an independent tester. **Cost.** None.
