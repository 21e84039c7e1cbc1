# An export succeeded with a hole

**How it showed.** After a lost disk, a folder put back from a backup, or one read error at the partner, 5 to 17 s were missing without a word.

**Cause.** An exact splice did not record what etcd knew. Only the key's mark could expose an old disk, and it is usually in the same folder. A failed read passed for a prune.

**Fix.** A run's first segment names the highest number that etcd, a partner or a tracker knows of. The origin tells the trackers that number. A read that the disk refuses is tried again. A lone origin's hole fails on stdout too.

**Test.** `Proof.WhatOnlyEtcdKnowsOf*`, `OriginRestart.WithAnOldDisk*`, `Notes.WhatTheDiskRefusedToReadIsLentLater` and `Harmed`.

**Found by** an independent tester and an outside review.

**Cost.** Protocol version 4, with six more bytes in a claim and in a status, and a new format of chunks and copies.
