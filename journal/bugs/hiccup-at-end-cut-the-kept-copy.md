# A hiccup just after End cut off the copy of kept input (open beyond 10 s)

**How it showed.** Only the standby had the last 5 s. While they were copied after End, a server was paused or the link cut for 1 to 2 s.
Both said that the event had ended, and the origin's export succeeded with 126 of 276 frames.

**Cause.** One second without a piece, even in a server's own freeze, passed for "the partner has all".

**Fix.** A server that is leaving says when an asker has all, with an empty piece. Each stays until that has been said both ways, or until 10 s have passed without a piece or a word.

**Test.** `product.held_up`: both of "a pause of the ... just after End" fail without it. `PartingTest.*` has the limits. On real processes, pauses and cuts of up to 7 s left both exports whole.

**Found by** an independent tester.

**Cost.** A new message. After a plain End the standby leaves in 0.25 s instead of 0.08 s, and the origin as before. If a partner or a link was lost in the 10 s before End, "Ended" waits for the rest of those.

**Open.** After a pause of 13 s the origin had left, and its export succeeded without the frames. The standby's was whole. A longer wait only moves the limit, and delays "Ended" whenever a partner has died.
The origin could note that a copy broke off, so that its export fails. That has not been tried. (`PartingTest.ACopyThatStops...`)
