# An event's kept tail went to the next event

**How it showed.** The kept second half of a semifinal came as the final's beginning. And `--event last` on a standby lacked the show's last 10 s, which only that server had got.

**Cause.** Events were made of segments, and kept input was added to them afterwards, case by case. An end named only a segment, so nothing said which kept input lay before it.

**Fix.** One walk through clips and kept input, in the order in which they play, puts each in one event. With each end a server notes the time. A second tester found that the partner lacked that note, so it is copied like the end.

**Test.** `Kept.WhatCameBeforeTheEnd*` and `product.standby_health`.

**Found by** an independent tester.

**Cost.** One more empty file, and its sync, for each end. Not measured.
