# Two matches became one recording across a cut

**Found by** the retest of the fixes for events. **Open, and a wrong answer.**

**How it showed.** The primary was cut off from its standby and etcd, and had the only encoder of match 1. The standby ended that event and ran match 2. After they had met, the second End was 200 with `recording: 1`.
That export exited 0 with 180 pictures: the 120 of match 1 and the 60 of match 2. It showed in 2 of 2 runs on real processes, and in one at bff3bae1.

**Cause.** Each server gave its match ordinal 1. The runs name different events, and the ledger's End lies between them, but neither parts them.

**Tried.** Nothing. [The fix for a single such match](cut-off-primarys-match-had-no-recording.md) does not aim at it. In one run after it, both Ends were 200 with `recording: 1` at both servers, and each export had 180 pictures.

**Test.** None.
