# The lab's page put out old video after a freeze

**How it showed.** One of 2,825 real clients played four segments at an age of 14.8 s, just after a pause. On a starved machine another played four at 6.1 s.

**Wrong guess.** That it was frozen between judging their age and writing them. That would let one segment through, which promise 2 excuses, and not four.

**Cause.** We found it by reading, and did not reproduce the freeze. A viewer plays a whole piece while it handles a datagram, and gives each segment's age at that moment.
The lab's page takes those events a step later, with a new reading of the clock, and dated each segment by that reading less the age. So a freeze between the two steps made them look fresh.

**The product was right.** The real page's worker (`Showing`) and `view` skip a segment whose `latest` has passed. The lab's stand-in for the worker did not. In a simulation no time passes between the steps.

**Fix.** The worker and the lab now use one function, `unless_too_late()`.

**Test.** `ViewerFeed.HandsOnNothingThatWasPlayedBeforeAFreeze`.
