# Short ads left freezes, and sound out of step

**Found by.** A test with ordinary packagers.

**How it showed.** Three ads of 6 s with the same timestamps were exported as 24 s, with the sound 6 s early.

**Cause.** Sound goes out 50 ms ahead of its picture. So the new part's sound came before the old part's last pictures, and the export took those for the new part's.

**Fix.** No frame after a jump of the timestamps is due before the last one from before it. Sorting by part first was not chosen: tracks with unrelated clocks are in different parts for good, and one would starve.

**Test.** `HlsFrames.OfAnAdNeverOvertakeThoseBeforeIt`.
