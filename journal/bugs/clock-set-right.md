# Setting the clock right did not end the wait for it

**How it showed.** `broadcast` started with a clock an hour slow, said to set it right, and still waited 22 s after that was done.

**Cause.** The wall clock was read once.

**Fix.** Origins and trackers read it every second, and the units start after `time-sync.target`.

**Test.** `OriginRestart.WithEveryClockSetBackItGoesOnOnceTheyAreSetRight`.

**Found by.** An outside review.

**Cost.** Not measured.

The test has been seen to fail with the fix taken out.
