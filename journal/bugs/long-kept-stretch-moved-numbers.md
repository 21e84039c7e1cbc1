# A long kept stretch moved later events' numbers

**How it showed.** After 30 minutes of input that was only kept, the next event had a number too many.

**Cause.** A break was noted by the births of two segments alone.

**Fix.** Only a lull in kept input too is a break.

**Test.** `Kept.ALongStretch*`.

**Found by** an independent tester.

**Cost.** Not measured.
