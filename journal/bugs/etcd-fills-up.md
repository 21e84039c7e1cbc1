# A pair filled etcd, and an expired login failed a call

**How it showed.** A pair added 950 bytes a second, which is the default quota in 26 days. It then had no failover. With logins, a poster after 300 idle seconds got 503.

**Cause.** Neither mixcast nor, by default, etcd compacts. A refused token was dropped, but the call was not repeated.

**Fix.** Whoever writes a key for the hundredth time compacts all but the newest 2,000 revisions. The count is etcd's own, so restarts and short events cannot put it off.
This also shortens the history of other users of that etcd. An etcd that lets only root compact gets a warning. A refused token is renewed within the call.

**Test.** `product.etcd_upkeep`.

**Found by** the review of the code and of the known limits.
