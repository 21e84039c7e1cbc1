# What a cut-off origin published after End became an event

**How it showed.** The servers could copy, but not hear each other. End was pressed at the successor while the origin went on by order. In 2 of 8 runs its later segments were an event, with which the next show's export began.

**Cause.** By reading: the end reached it just after the segment that it names, and it marked its next as following an end.

**Fix.** Only a run's first segment can follow an end.

**Test.** `Terms.AnOriginThatHearsOfAnEndInMidRun...`.

**Found by** an independent tester.

**Cost.** None known.
