# After a handover from late input, viewers played frames over 6 s old

**How it showed.** With `--delay-ms 5500` and one server's input 1.5 s late, a handover to the other made every viewer play frames 6.4 to 7 s old.

**Cause.** Births must not fall, so the successor's backlog is dated just after its predecessor's last segment, and passed for live.

**Fix.** If that correction and the delay come to over 5.8 s, the backlog is only archived, and viewers go on at the next keyframe. Where viewers choose
their own delay it is taken to be 3 s, so that a usual handover still skips nothing. That left out viewers who are further behind. So each such segment now also says how much older it is
than its birth, and each viewer skips what would be too old for it. To skip for all would have lost frames at most handovers between uneven inputs.

**Test.** `Failover.AHandoverFromLateInputPushesNothingThatViewersWouldPlayTooOld`, `Failover.AfterAHandoverFromLateInput*` and `Playback.AfterAHandoverFromLateInput*`.

**Found by.** An independent tester.

**Cost.** In that case viewers skip the backlog, and up to a keyframe interval. The birth's top byte on the wire has a meaning, and a copy is a byte longer.
The page and `watch` leave half a second to their players, so they skip from a true age of 5.3 s on, where `view` does from 5.8 s.

The unit tests named here have been seen to fail with their parts of the fix taken out.
