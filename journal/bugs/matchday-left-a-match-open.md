# matchday.sh left a match open, and its next run added the next match to it

**Found by** the check of the operator's tools.

**How it showed.** FFmpeg failed in match 1. Run again with the rest of the schedule, the script exited 0, and recording 1 had half of match 1 and all of match 2.
When the standby died, the script stopped after 31 s, and the later matches never aired.

**Cause.** `set -e` ended the script between a Begin and its End, at a failure of FFmpeg or of either server.

**Fix.** Both failures only set the exit status. An order has to reach one server, and questions go to the first that answers.
The check of the fixes then found that a paused or cut-off server held the script for good, so each request and its repeats have a time limit.
A script that is killed in mid-match still leaves it open. The API cannot tell that from a match that should resume, so end it by hand.

**Test.** `product.hints`, "matchday.sh ends each match if…".
