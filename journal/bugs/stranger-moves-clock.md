# At a restart a stranger could move the clock by a day

**Showed.** Tracker and origin restarted together, and a stranger retold a clock 23 h ahead. `export --event last` gave only the part after the
restart, and a ticket holder played nothing.

**Cause.** Any one retelling was believed for up to 24 h.

**Fix.** The origin takes a retelling to at most 10 minutes beyond the latest of its disk, the signed beacon and the servers' wall clocks. Numbers
rise far slower than the clock, so that still passes all that a run has used. If it is told of a far longer run while every wall clock is provably
behind, it waits for one to be set right. The wire is unchanged.

**Test.** `Restart.AStrangersWordMovesTheClockOnlyByMinutes`, `LastResort.ALiarMovesTheClockOnlyByMinutes`, `Hearsay.*`.

**Found by.** An independent tester.

**Cost.** Viewers vouch for less, which leaves a known issue: numbers can fall after a run of over 600,000 segments, if all trackers restart, the disk
and the key's mark are lost, and all clocks are set back to about that run's start. A time signed into the beacon would close that.
Before the fix that case held. The fix stays since the old bug was worse: any stranger could cause it at an ordinary restart, and
it cut the export short. The new one takes four failures at once, and no attacker can bring it about.
