# `--keep-mb` cut a silent hole in kept input

**How it showed.** On a waiting origin it removed the middle of an export that succeeded.

**Cause.** Retention removed the `.held` file too.

**Fix.** What gives way leaves its `.held` file.

**Test.** `Kept.WhatGivesWayLeavesAHoleThatTheExportNames`.

**Found by** an independent tester.

**Cost.** Such an export needs `--accept-holes` until the prune has passed the hole.
