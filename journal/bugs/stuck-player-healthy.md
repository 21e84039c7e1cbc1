# `view` was healthy while its player got nothing

**How it showed.** With the player behind `--output` hung, 309 segments were skipped in 10 s and none played. `/healthz` said 200, and the metrics counted them as played.

**Cause.** The counts were taken before the output, which drops what finds no room.

**Fix.** What the output drops counts as skipped, and what waits there not at all.

**Test.** `Playing.WhatAStuckPlayerMissesIsNotCountedAsPlayed`.

**Found by** an independent tester.

**Cost.** None.
