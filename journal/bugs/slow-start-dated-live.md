# Input that waited for a slow start was dated as live

**Showed.** An origin was held up for 8 s as it started. Viewers played segments up to 8.7 s old.

**Cause.** The dater's clock began only once the archive was open, so what waited in the pipe was born when it was read.

**Fix.** It begins with the process, at most a minute back. If the first look finds no input, nothing has waited.

**Test.** `Playing.InputThatWaitedForASlowStartIsDatedWhenItCame`, `InputDater.ASourceThatBeginsAfterASlowStartIsLive`.

**Found by.** An independent tester.

**Cost.** Such input is recorded, and played only if it can be on time.
