# Match 1's export ended with frames of match 2

**How it showed.** A standby was frozen over the End, and thawed just after the next encoder had begun. In 3 of 21 runs that a busy machine did not starve, match 1 then had 4 to 6 frames of match 2, with exit 0.

**Cause.** The thawed process still served event 1. It read the first encoder's backlog, admitted the second at once, and went on dating by that backlog. So the frames were spooled
with births from before the End, 15 s too early. The standby's take shows it: it lasts 9 s, and has both encoders. It is the fault that dated an opening early after any stall.

**Fix.** No input is born before its connection began.

**Test.** `tests/roles/connections_test.cpp`.

**Cost.** None.
