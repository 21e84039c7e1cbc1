# A server with an empty folder stayed off the air after a fast clock was set right

**Found by** the check of the operator's tools.

**How it showed.** It said that the clocks were behind, and waited for as long as they had been ahead.

**Cause.** The key's mark could only refute a clock, since it might be an old copy.

**Fix.** The mark names its own file, by the birth time that no copy keeps. If it is the original, and has come further than the folder, the event clock goes on from it, as it does [from an original folder](corrected-clock-kept-the-show-off-air.md).

**What is left.** If the folder and the mark are both copies, nothing bounds the numbers that were used, and the server waits. An old mark that is written over the original in place passes for it.

**Why no rule can end that wait.** An old copy under clocks that were set back gives the server the same files and readings as a fresh copy under corrected clocks.
In the first case the original may have used any number after the copy's, and only a right clock passes them all. The kernel's flag for a synchronized clock was considered, but it is also set under a wrong time server.

**Test.** `Restart.GoesOnFromACopy…` is expected to fail, and bounds the wait. `OriginRestart.…ItGoesOnFromItsMark`, and `…WithOnlyACopyOfItsMark…` for the wait.
