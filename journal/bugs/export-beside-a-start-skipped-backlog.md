# An export beside a start left out a part of the backlog

**Found by.** A test of the recording's new rules, in 1 of 16 starts.

**How it showed.** After a crash with 24 s of backlog, an export ran while the server started. It exited 0 with 417 of 840 pictures. The folder stayed whole.

**Cause.** The export read the spool, and then the log from the spool's *new* end. What the start had moved in between was in neither. Moving the log file by file had made that moment long.

**Fix.** A read that began beside such a log fails if the spool has changed since, and says to try again. A lock was not chosen: a paused export would keep the server down.

**Test.** `InputLog.AReadThatAStartOvertakesFails`.

**Cost.** An export during those seconds may have to be repeated.
