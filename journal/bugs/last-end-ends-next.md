# One event's end ended the next, and a viewer that woke gave up

**Showed.** New viewers took the last event's end mark from those who were still playing it, and exited with 0. A viewer that had slept for longer
than `--give-up-s` exited with 3 as it woke.

**Cause.** Playback never asked whose end it was. The time without a word included time in which the process did not run.

**Fix.** An end counts only from the first run that the viewer heard of. Giving up counts only the viewer's own ticks.

**Test.** `Playback.TheEndOfARunThatWasOverBeforeItCameEndsNothing`, `GiveUp.AViewerThatHasSleptAsksAroundFirst`.

**Found by.** An independent tester.

**Cost.** None.
