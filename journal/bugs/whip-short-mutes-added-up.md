# Short mutes by WHIP added up to a skew of almost a second

**Found by** the check of changing inputs.

**How it showed.** Eight mutes of 100 ms put the sound 855 ms early, for 20 s.

**Cause.** It came with [the new rules](../whip-lip-sync.md). They left a pause under 150 ms to the reports, and now wait for four of those.

**Fix.** Pauses from 40 ms on are judged by arrival too. Audio is not held for them, since jitter would then hold it all the time. So their silence comes 200 ms late. The retest found that packets in batches kept such a pause open for good, which shut out the reports. They now count during it.

**Test.** `WhipReceiver.ShortMutesDoNotAddUp`. `LipSync.JitterMovesNothing` guards the other side.
