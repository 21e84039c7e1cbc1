# A restored lone server used the API's ids again

**Found by** the check of the operator's tools.

**How it showed.** After events 1 to 3, the backup from after event 1 was restored with the newest `KEY.used`. The next matches were events 2 and 3 again.

**Cause.** Only the folder gave the next id.

**Fix.** The key's mark names the last event with video, and a lone server adds that to a ledger which is behind it.

**What is left.** The ids of events without video that came after that one are used again.

**Test.** `product.event_ledger`, "a lone server that is restored from a backup uses no id again".
