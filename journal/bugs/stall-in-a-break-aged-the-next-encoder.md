# A short stall during a break misdated the next encoder's opening

**Found by** the check of the operator's tools.

**How it showed.** A server was paused for 0.4 s in a break of 20 s. `export --to 0:15` then had a second of video that was sent at 0:23. On a busy machine, two breaks of 30 minutes parted no events, probably for the same reason.

**Cause.** `InputDater` opens a backlog at each stall of its own, and only input could end it. So the next input, however late, was born at the stall. The same held for a backlog with which an encoder had stopped.

**Fix.** A backlog ends once looks have found nothing for 5 s, or for a minute if it has had frames. Further short stalls do not begin that count again. Ending it at the first empty look would be wrong: a blocked source takes seconds to wake. If the same source goes on later, its timestamps show its age, as after an outage of its line.

**What is left.** An encoder that begins within those times can still have its opening dated early by as much.

**Test.** `Break.*` in `input_dater_test.cpp`. Three fail without the fix, and the fourth guards the late source.
