# The upgrade discarded etcd's record, and a stale standby went on air

**Found by** the check of the operator's tools.

**How it showed.** After an upgrade from 45bcb271, a standby that had missed 300 pictures started first and was elected. End was 200, and the export exited 0 with 240 of 540 pictures.

**Cause.** It came with the tag that authenticates the record. A record without one counted as wiped, and that release wrote none.

**Fix.** An untagged record counts until the server has seen a tagged one, which `etcd-is-tagged` in its folder remembers. The cost: whoever can write to etcd can mislead a server with a new folder, while no primary rewrites the record.

**Test.** `product.etcd_record`.
