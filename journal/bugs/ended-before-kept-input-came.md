# "Ended" was shown while kept input was still being copied

**How it showed.** The origin's input had gaps that its standby had kept. An export just after "Ended" succeeded without those frames, which came 15 s later.

**Cause.** The word waited for the copies of segments, but not for those of kept input. Our first fix made it wait for those, but an origin that had kept nothing itself expected none,
and still said it before its standby had offered any.

**Fix.** It waits until its partners have left, which they do once their archives are whole and nobody asks for their kept input. That is for 10 s at most, or for as long as copies come.

**Test.** `product.held_up`: "an origin says Ended only once...". It fails without either fix.

**Found by** an independent tester, and the rest by that test.

**Cost.** On a pair the word comes later: by the time that it takes to miss the standby, and that of the copy.
