# The control room said "Ended" while the archives were still marked

**How it showed.** The input had a break just before End, and the origin was stopped as soon as it said so. Both whole exports failed, and the standby exited 1.

**Cause.** It said so when the end was stored, and only then stayed for the marks to go.

**Fix.** It says so after that stay.

**Test.** `product.standby_health`: "an origin that is stopped as soon as it says Ended...".

**Found by** an independent tester. **Cost.** The word comes up to 10 s later while a partner catches up.
