# A standby with late input made two events of one show

**How it showed.** The origin's input ended while its standby, whose input was 3 s late, was paused. The standby then went on with the very next frame.
With real processes, event 1 had frames 0 to 480 and event 2 began at 510. Both exports succeeded.

**Cause.** An exact splice took an end back only if the next frame was born before that end. The archive does not say whether the organizer or the input made an end, so the rule was cautious.

**Fix.** The successor decides, from etcd's record. After the organizer's End its first segment says that it follows an end, however it was spliced. So an exact splice always takes the end back.

**Test.** `Overrunning.AStandbyWhoseVeryNextFrame...` and `End.OfTheInputIsTakenBackByAnExactSplice...`.

**Found by** an independent tester. **Cost.** If etcd is wiped after End, and a server that starts within 8 s has the very next packet, the two events are one. So they are in an older archive.
