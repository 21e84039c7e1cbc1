# Older settings won after etcd was restored

**How it showed.** The standby missed three titles, etcd came back from a backup, and the standby confirmed a fourth. The returning primary replaced it (4 of 4).

**Cause.** The copy with the higher count of changes won as a whole.

**Fix.** [Each setting has its own stamp](../settings-order.md).

**Test.** `SettingsOrder.*` and `product.api_order`.

**Found by** the check of clients' requests against the promises.
