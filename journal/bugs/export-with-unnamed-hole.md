# An export succeeded with the hole of a server's lost disk

**How it showed.** Published seconds were missing without a word.

**Cause.** An exact splice did not record what etcd knew.

**Fix.** A run's first segment names the highest number that etcd, a partner or a tracker knows of.

**Test.** `Proof.WhatOnlyEtcdKnowsOf*` and `Harmed`.

**Found by** an independent tester.

**Cost.** A new format of chunks and copies.
