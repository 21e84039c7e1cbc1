# A standby that was stopped while it waited to part had not ended the event

**How it showed.** After a broken link, End, and a stop within 10 s, a standby said "NOT ended". If the origin had been killed just after End, the standby's whole export failed too, in 6 of 10 runs.

**Cause.** Our own fix made it wait up to 10 s for its partner's last word about kept input. It stored the end only after that, and a stop skipped it.

**Fix.** A stop stores an end that is due. Then 6 of 6 such runs ended, with whole exports.

**Test.** `product.standby_end`: "a standby that is stopped while it waits to part..." fails without it.

**Found by** an independent tester. **Cost.** None that we know of.
