# A standby that was frozen through a match made an export have it twice

**Found by** the check of the operator's tools.

**How it showed.** The standby's machine froze before its first frame, and woke 8 s after the End. In 3 of 4 runs the archive's export had the match a second time, and exited 0.

**Cause.** A race on waking. If the origin looked at its pipe before `mixcast-ingest` had filled it, it concluded that the source had yet to begin. The match was then dated when it was read, too late to be tied to the published one.

**Fix.** An empty pipe shows nothing while the writer wakes. First input that comes then is a backlog from the beginning of the pause.

**What is left.** Input that the encoder itself holds back for over 1.4 s after the waking still passes for new.

**Test.** `Dating.WhatPiledUpBeforeTheFirstRead…`.
