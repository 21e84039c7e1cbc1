# A hiccup just after End cut off the copy of kept input (open if it never began)

**How it showed.** Only the standby had the last 5 s. While they were copied after End, a server was paused or the link cut for 1 to 2 s.
Both said that the event had ended, and the origin's export succeeded with 126 of 276 frames.

**Cause.** One second without a piece, even in a server's own freeze, passed for "the partner has all".

**Fix.** A server that is leaving says when an asker has all, with an empty piece. Each stays until that has been said both ways, or until 10 s have passed without a piece or a word.

**Test.** `product.held_up`: both of "a pause of the ... just after End" fail without it. `PartingTest.*` has the limits. On real processes, pauses and cuts of up to 7 s left both exports whole.

**Found by** an independent tester.

**Cost.** A new message. After a plain End the standby leaves in 0.25 s instead of 0.08 s, and the origin as before. If a partner or a link was lost in the 10 s before End, "Ended" waits for the rest of those.

**Beyond 10 s.** After a pause of 13 s the origin had left, and its export succeeded without the frames. Now a server that is leaving sends the `.held` marks of all its files
before any of their bytes, so the partner's export names what has not come as missing. The file itself lifts the mark, or a word that it has since been published.
(`Kept.ACopyThatBreaksOff...`) On real processes, once each, the standby was paused 0.3 s and 1 s after End, killed, or cut off: the origin's export failed, and both were whole after a restart of both.
That costs 125 ms for each file of up to 1 MB. If the standby is lost for good in mid-copy, the export needs `--accept-holes`.

**Open.** A server that is away from End on, for over 10 s, sends no mark. That follows from the code; in one run with etcd down and a pause of 14 s from just before End, the origin waited, and its export was whole.
Nor does a standby while it is marked as incomplete: with etcd down and the origin's input late, one that was killed 1 to 2.2 s after End cost the origin's export 30 frames, in 9 of 9 runs.
To its partner such a server looks like one that died with nothing kept, after which the export is whole and must succeed.
A longer wait only moves the limit, and delays "Ended" whenever a partner has died. Marks sent before End would cover the time in which both were in touch, but input is often kept
for a moment and then published, so a standby that simply died would fail whole exports. That has not been tried. (`PartingTest.APartnerThatIsSilent...`)
