# An excerpt hid what could not be read

**How it showed.** `--segments` with an edge in a hole, `--event last` with the last event's file unreadable, and one passing read error each gave exit 0 and the wrong part.

**Cause.** Each was judged only among the segments that had been read.

**Fix.** The chain and the notes judge it. A range looks at the next segment beyond it, `last` answers for all after it, and a failed read is tried again.

**Test.** `Proof.ARangeOfNumbersAnswersForBothItsEdges`, `Proof.TheLastEventIsNotTheOneBeforeALostOne`.

**Found by** an independent tester.

**Cost.** `--segments` fails if the range holds nothing.
