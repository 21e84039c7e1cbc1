# A viewer left BBR under half of a line with a short buffer

**How it showed.** `SharedUplink/bbr_20ms` failed once in CI. With sixteen at once on a busy machine, 5 of 32 runs gave the upload under half, and one a quarter.

**Cause.** It yielded only after several readings in a row had shown the queue. In a buffer of 20 ms that queue comes and goes, and its swings also raised the threshold.

**Fix.** While over 5% is lost in a short buffer, a low reading with loss does not end the episode, and jitter is not added to the threshold. Then none of 32 runs gave it under 0.69.

**Test.** `Estimate.YieldsToAShortQueueThatComesAndGoes`, and that system test, which is unchanged.

**Found by.** Our own CI.

**Cost.** A radio that loses over 5%, with little jitter, is a little more likely to pass for another program. Not measured.
