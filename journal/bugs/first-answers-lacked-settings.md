# A server's first answers lacked confirmed settings

**Found by** the check of the promises (a nemesis, seed 8813).

**How it showed.** Just after a restart, `GET webhooks` answered 200 with an empty list. A partner with an old or empty disk, or one that woke from a pause, also gave an old page, poster and list of drained edges.

**Cause.** The API's port opens before the webhooks are loaded and before etcd is read. These calls answered from memory, however old that was.

**Fix.** They wait until the store has started and, with partners, has asked etcd no more than 1 s before the request.

**Not chosen.** Asking etcd for each call, like `GET stream-key`. The calls would queue up behind an etcd that hangs, and the manual promises them without etcd.

**Cost.** While etcd hangs they take up to 2 s. They are 503 while a partner's disk hangs in a change. `GET status` never waits for this, since it must tell of such faults.

**Test.** `product.api_restart`. All three stories fail without the fix.
