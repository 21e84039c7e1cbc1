# Three losses of kept input still went unnamed

**How it showed.** A partner's export succeeded with the hole of a file that was damaged before it was copied. `--from` counted past a lost opening. And `--keep-mb` on a waiting origin cut a hole in the middle of an export that succeeded.

**Cause.** The partner made its `.held` file from what it got. Only the chosen range was held against the losses. Retention removed the `.held` file too.

**Fix.** The `.held` file of a lost or damaged chunk is copied first. A time into an event whose opening may be lost is refused. What gives way leaves its `.held` file.

**Test.** `Kept.APartnerLearnsOfWhatWasLostBeforeItGotItsCopy`, `Kept.NoTimeCountsFromAnOpeningThatIsLost`, `Kept.AnEventAnswersForALostOpeningThatEndsBetweenKeyframes` and `Kept.WhatGivesWayLeavesAHoleThatTheExportNames`.

**Found by** an independent tester.

**Cost.** Such an export needs `--accept-holes` until the prune has passed the hole, also where a partner's own input covers it. Partners now send `.held` files.
