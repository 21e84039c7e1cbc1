# The lab could not fail a silent page, or a 21st neighbor

**Found by.** The check of the arena and of promise 3.

**How it showed.** Runs with 21 to 30 neighbors exited 0. No page ever broke promise 4, not even one that had not loaded after 20 s.

**Cause.** Too many neighbors only kept the figures from counting. The lab's page wrote `retry_later` on a timer. Nothing compared it with the real page.

**Fix.** Over 20 neighbors fail a run and a story. One story allows more, since its hostile hosts send packets that nobody ordered.
Before its first picture, the lab's page says `retry_later` only on word from an edge or its viewer. After that the real page names every break, and so does the lab's.
Random traces go through both splicers, downlink gauges and choices of rung, and every decision must agree. `Supply` and `EdgeStream` are not compared.

**Test.** `Pests.PacketsThatNobodyOrdered…`, `Pages.ThatShowNothingBreakPromise4` and `product.page_model`.
