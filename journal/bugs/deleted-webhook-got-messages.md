# A deleted webhook still got messages

**Found by** the check of the operator's tools.

**How it showed.** A server that was away at the deletion posted its waiting messages when it came back.

**Cause.** It began to deliver from its own disk's settings, before it had read etcd.

**Fix.** A server with partners delivers only once it has read etcd, or has tried for 5 s.

**Test.** `product.api_order`.
