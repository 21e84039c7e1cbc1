# End made an export succeed without what an origin that was ordered on had published

**How it showed.** An origin was cut off from everybody, replaced, and ordered on. Its successor's input was 4 s late, or had stopped, so its export rightly failed. Once End was pressed there, it succeeded.

**Cause.** The end stood in for the vouch that the successor had withheld. [Only a term with leave](end-hid-what-leave-published.md) was still doubted then, and not even that one if the input was only late.

**Fix, in part.** Before it stores an End, a successor notes the replaced term as `.ahead` if that is known to have had more input: because End cuts off an input that is over a second late,
or because the input stopped when that origin, which still had its own, was last heard. The export fails until the term is closed.

**No fix is possible for the rest,** where the successor's input went on level and stopped later. Every byte that it and etcd hold is then the same as when the origin dies, the standby finishes the show,
the encoder stops and End is pressed. That is the one fault that a standby is for, and its export must succeed.
We tried a doubt after every such End: it mended the rest, and failed that export (`Terms.AnEndAfterTheEncoderHasStopped...`).

A tester got round the fix in three ways. **One is mended:** where etcd was quicker than the last segment, the end was stored before the note (6 of 6 runs on a slow disk; now 0 of 3). An ordered end now waits for it.
**So is a restart of the successor.** It had forgotten whom it replaced, and so also vouched for its archive before any End. Each new term now takes the event's open terms from the disk.
A server that has had no input since it started, and has never heard that origin, cannot know why its stream stops, and so notes the doubt.
**An input that closes is mended in part.** If it had been silent for a second by then, that counts as End does. The tester's two cases, which had failed 4 of 4 runs each, then held in one run each.
No fix is possible for an input that closes as it runs: that is just how an origin looks that dies as the show ends, whose export must succeed (`KnownIssue.ASuccessorWhoseInputCloses...`).

**Test.** Those in `replaced_test.cpp`, `Terms.AnEndOnASuccessorWithLaterInput...`, `Terms.SoDoesOneOnASuccessor...`, `Terms.AnEndAfterTheEncoderHasStopped...`, and `KnownIssue.AnEndDoesNotWait...`.

**Found by** a review of the tests.

**Cost.** In all those cases the export also fails if the origin is really dead (`KnownIssue.AnEndOnASuccessor...`, `KnownIssue.ASuccessorThatIsRestarted...`). One more kind of note, and one sync before such an End.
