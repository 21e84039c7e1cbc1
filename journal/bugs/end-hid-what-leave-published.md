# End made an export succeed without what a replaced origin had published

**How it showed.** An origin published 8 s with leave, and died. Its successor had no input, and rightly failed its export. Once End was pressed there, the export succeeded without those seconds.

**Cause.** Only gaps between two frames counted against an open term, and the end note stood in for the vouch that the successor had withheld.

**Fix.** The successor notes that the term may have had leave. Until that is closed, over a second between the last frame and the time of the end is a hole.

**Test.** `Proof.ATermWithLeaveMayHavePublishedFromWhereTheStreamStopsUntilTheEnd` and `Terms.ASuccessorNotesWhetherItsPredecessorHadLeave`. Seen to fail in a build with the fix taken out.

**Found by** an independent tester.

**Cost.** One more empty file for such a takeover. If the encoder stops before End, the export fails until that origin has been back.
