# The status of a server with an empty disk showed an ended match as open

**Found by** the check of the API's record.

**How it showed.** It said `{"id": 1, "state": "open"}` while match 2 was on air, until it had read etcd.

**Cause.** The status gave the event that its own disk would open next.

**Fix.** The request waits for the first call to etcd. If that fails, the id is 0 until etcd or a partner is heard. A 503 would leave the control room blank just when it is needed.

**Test.** `product.api_standby`.
