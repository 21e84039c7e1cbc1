# One read error left a hole in the partner's archive

**How it showed.** Its export lacked those seconds, and succeeded.

**Cause.** A failed read passed for a prune.

**Fix.** A read that the disk refuses is tried again.

**Test.** `Notes.WhatTheDiskRefusedToReadIsLentLater`.

**Found by** an independent tester.

**Cost.** Not measured.
