# An uneven source that had lost time was never played again

**How it showed.** After one pause of 4 s, a source that writes in bursts was dated 4 s old for good, and viewers played nothing.

**Cause.** [Our fix for narrow lines](backlog-on-a-narrow-line.md) began anew at each silence, so making up for that silence counted as a gain.

**Fix.** Only a lag below the least so far is a gain. Making up merely does not count against it.

**Test.** `InputDater.AnUnevenSourceThatHasLostTime...`.

**Found by.** An independent tester.

**Cost.** None.
