# An origin that published input over an hour old deposed itself

**How it showed.** A sound check waited 2 h for etcd. A server was then elected two or three times in a row, and the whole export failed.

**Cause.** A segment whose number is over an hour ahead of its birth reads as one of the next term.

**Fix, in part.** If the input has waited half an hour, the term's numbers begin at its birth.

**What is left.** Beyond 13 hours, such numbers would soon [jump to the clock](a-day-in-one-term.md), or come too near those of the term before. That jump also brings the bug on if a host is suspended for 14 hours just as its input stops.
To leave such input unpublished, as kept input, should mend both. It was found too late to try that.

**Test.** `LongRun.InputThatHasWaitedForHours...`, and `KnownIssue.InputThatHasWaited...`.

**Found by** an independent tester. **Cost.** None.
