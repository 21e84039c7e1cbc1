# What a server that missed End had kept stayed on its disk

**How it showed.** The only server with input was paused, and End was pressed at the other. After both were restarted, the other's export succeeded with about 220 of 600 pictures.

**Cause.** Kept input that a start finds was offered only once the archive had a newer segment, and an idle pair has none.

**Fix.** It is also offered if it is older than a stored end, or under 30 minutes newer. The partner's export lacks it until it has been copied.

**Test.** `Kept.WhatAServerThatMissedTheEnd...` fails without it. In both of the tester's cases both exports have all 600.

**Found by** an independent tester. **Cost.** While such input waits, the folder is listed five times a second.
