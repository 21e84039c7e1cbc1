# A stop in the middle of a backlog put its rest first in the export

**Showed.** A lone origin had waited, and its encoder had restarted meanwhile. It was stopped while it published that backlog. The export began with the rest of
the backlog, lacked some frames, and succeeded.

**Cause.** Kept input was placed by the first segment after the one that it names. The files with that segment's frames were gone by then.

**Fix.** It is placed by where that run ends, and goes before the run only if no part of the run is in it.

**Test.** `Kept.TheRestOfABacklogThatWasPartlyPublished...`.

**Found by.** An independent tester.

**Cost.** None known.
