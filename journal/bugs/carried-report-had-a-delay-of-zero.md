# A carried event's report had a delay of 0

**Found by.** A test of players, with real browsers.

**How it showed.** `delay_mean_ms` was 0 for players that were over 6 s behind.

**Cause.** The loader does not measure the delay, and its 0 was counted.

**Fix.** A delay of 0 is left out of the percentiles, and a mean without any delay is null.

**Test.** `product.carry_access`, and `EventReport.IsSplitBy…`.
