# A resumed clock ran ahead, and a later start numbered lower

**Found by** the check of the promises (O2, in `clock_set_back`).

**How it showed.** An origin restarted with all clocks set back, and went on from its folder. A later start, with an empty disk and only true clocks to go by, began about 1,100 numbers below the run before it.

**Cause.** The event clock was resumed 10 s after the last moment in the folder. After a quick restart that is 9 s ahead of the true time, and every later run inherits the lead.

**Fix.** A lone origin steps by 250 ms, so its clock stays behind the lost one unless it was back sooner than that. To its archive this is any quick restart.
Partners keep the 10 s. They need them to tell new input from a version of the old, and their terms keep the numbers rising.

**Not chosen.** Storing the boot clock in the mark is exact, but not after a reboot. A start by wall clocks could step ahead too, but the leads would add up.

**Test.** `Restart.NumbersRiseWhenOnlyTrueClocksAreLeft…`, and `Restart.GoesOnFromItsOwnFolder…`, which was expected to fail. The story broke in three of three runs before, and holds now.
