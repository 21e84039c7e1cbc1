# `--keep-mb` removed spooled input that the kept video needed

**How it showed.** With `--transcode`, an export succeeded after a failover and failed for good 10 s later, far under the allowance. With an encoder that skips frames, 26 to 29 of 30 exports failed on a standby.

**Cause.** The thinner asked only whether a file adds pictures, but a splice also needs both takes' sound and other rungs. And the spool had an allowance of its own, a sixteenth smaller than that of the chunks, so the oldest chunks always lacked their spooled input.

**Fix.** The thinner keeps every file within reach of a splice, and of the keyframes around a possible one. There is one allowance (`kept/allowance.h`): input from a time without segments counts towards it, and all other input goes with the chunks of its time.

**Not chosen.** Counting a standby's second version too would halve the video that `--keep-mb` promises to keep. So a server with partners can still take twice the allowance, where the thinner cannot prove that version needless.

**Test.** `Spool.InputNearASeam*`, `Spool.AStandbyKeepsItsInput*`, `Spool.WhatTwoServers*`, `Kept.ItCountsTowardsWhatIsToBeKept`.

**Found by** the check of the recording.
