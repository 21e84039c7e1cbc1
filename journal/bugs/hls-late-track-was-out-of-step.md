# A track of an HLS input that began late was out of step

**Found by.** A test with ordinary packagers.

**How it showed.** The audio's playlist stood still for the event's first 26 s. The export had the sound 23 s late, and exited 0.

**Cause.** The export placed only tracks that it knew as late. A new one over 10 s behind was taken for a break.

**Fix.** A packager's new track goes into the earliest part whose shift puts it inside the recording.

**Test.** `Placing.APackagersTrackThatBeginsLateIsInStep`.
