# A tracker that missed the rehearsal's end made early viewers of the show exit

**Showed.** One of two trackers was cut off while a rehearsal ended. Six viewers who came 15 s later all exited with 0.

**Cause.** That tracker gave them the old run's beacon. The other then took them for viewers of that run, and gave them its end.

**Fix.** A viewer that a tracker has turned away, because a run had ended, does not take that run's end.

**Test.** `Ending.ATrackerThatMissedItDoesNotMakeItTheNextEventsEnd`.

**Found by.** An independent tester.

**Cost.** None. It does not help a viewer whose first request to the other tracker is lost, or a browser, which asks one at a time.
