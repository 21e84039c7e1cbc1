# At a restart a stranger could move the clock by a day

**Showed.** Tracker and origin restarted together, and a stranger retold a clock 23 h ahead. `export --event last` gave only the part after the
restart, and a ticket holder played nothing. A first fix held that to 10 minutes. Then the steps added up, the next start waited 10 minutes for the
wall clocks, and numbers could fall after a run of over 600,000 segments if the disk and the mark were lost and all clocks set back.

**Cause.** A viewer's word was all that an origin had of a run that it had forgotten, and nothing of that word was signed.

**Fix.** Viewers show a receipt: the signed number and birth of their highest segment. The clock never begins below it, so numbers rise whatever the
wall clocks say. A retold clock then counts only up to 2 s beyond the servers' wall clocks. Only where those are provably wrong does it still count up to
10 minutes beyond what is signed, since nobody else can tell how long the origin was down.

**Test.** `Restart.AStrangersWordMovesTheClockOnlyBySeconds`, `LastResort.ALiarMovesTheClockOnlyBySeconds`, `Hearsay.*`.

**Found by.** An independent tester, and another who broke the first fix.

**Cost.** If all trackers restart with the origin, and every server's clock is slow by about the time that it was down, or less, the event clock steps back by
that much, though never behind a receipt. Viewers take the step from a tracker; while none is up, those far from the origin see the stream as that much
later. Not measured.
