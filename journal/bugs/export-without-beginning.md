# An export succeeded without the event's beginning

**How it showed.** With the final's first keyframe damaged or its first file lost, `--event last` gave 450 of 600 pictures, and exited 0.

**Cause.** An event began at its first surviving keyframe, so the hole lay outside it. Any missing beginning passed for pruned.

**Fix.** An event answers for every number since the end before it, and so does a time that counts from its beginning. Only a floor excuses a missing beginning.

**Test.** `Proof.AnEventAnswersForItsBeginning`, `Proof.ALostBeginningIsAHoleAndAPrunedOneIsNot` and `Harmed`.

**Found by** an independent tester.

**Cost.** An archive that an older version pruned has no floor, and needs `--accept-holes`.
