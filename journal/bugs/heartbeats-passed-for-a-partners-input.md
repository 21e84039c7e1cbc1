# A partner counted as heard though its input could not be copied

**Found by** a test of the rule for unheard partners, on real processes.

**How it showed.** TCP 7701 was blocked, or the standby's disk hung, and the primary's line dropped out for 1.5 s three times. End was 200, and the export exited 0 without 135 of 480 pictures that the standby had.

**Cause.** Only missing heartbeats, which go by UDP, made a partner `apart`.

**Fix.** So does 1 s in which its offers of copies do not come, or in which its disk is over 1 s behind. Asking whether it calls its disk unfit was tried first, but a standby does not notice that its disk hangs. Settling already needed the link, and the marker on the partner's disk.
A disk that is only full stores the marker and settles it, so it is written once for each such time.

**Test.** `CutOff.AStandbyWhoseHeartbeatsCome…`.

**Cost.** While that port is blocked or that disk hangs, End is 202 and the export exits 1.
