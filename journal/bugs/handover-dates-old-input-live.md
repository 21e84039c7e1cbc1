# After a handover from late input, viewers played frames over 6 s old

**How it showed.** With `--delay-ms 5500` and one server's input 1.5 s late, a handover to the other made every viewer play frames 6.4 to 7 s old.

**Cause.** Births must not fall, so the successor's backlog is dated just after its predecessor's last segment, and passed for live.

**Fix.** If that correction and the delay come to over 5.8 s, the backlog is only archived, and viewers go on at the next keyframe. Where viewers choose
their own delay it is taken to be 3 s, so that a usual handover still skips nothing. A viewer that is further behind is a known issue.

**Test.** `Failover.AHandoverFromLateInputPushesNothingThatViewersWouldPlayTooOld`.

**Found by.** An independent tester.

**Cost.** In that case viewers skip the backlog, and up to a keyframe interval.
