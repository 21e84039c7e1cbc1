# Today's show gave way, and last week's kept input stayed

**How it showed.** `--oldest-gives-way` removed 6 s of a final while a show that had only been kept took two thirds of the disk. Nothing ever freed that. If kept input had filled the disk, the origin exited when it got its number.

**Cause.** Retention knew only chunks of segments.

**Fix.** On a full disk kept input goes before the first chunk that is newer, and any of it if a segment finds no other room. Its marks stay, to name the hole. Such a loss does not touch an event that began over 30 minutes later.
At first a prune took it too. A tester showed that this failed a pair's export, so that was undone, and [mended in another way](prune-left-kept-input.md).

**Test.** `Kept.AnOldShowThatWasOnlyKeptGivesWayBeforeTheNext` and `Kept.WhatHasFilledTheDiskGivesWayToTheFirstSegment`. Seen to fail in a build with the fix taken out.

**Found by** an independent tester.

**Cost.** Two small files stay for each megabyte that has gone.
