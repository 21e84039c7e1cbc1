# A flag brought back a stream key at a new address, and was ignored on an empty disk

**Found by** the check of the operator's tools.

**How it showed.** A backup that was restored on a machine with another address put a replaced `--stream-key` back on both servers. And with empty folders, a new `--stream-key` or `--title` never applied.

**Cause.** A flag had to be new both to the disk and to etcd's entry for that address. A new address has no entry, so the old disk decided alone. An empty disk called no flag new.

**Fix.** The entry decides alone if the disk is empty. The first fix let it always do so, and the retest showed that a disk restored along with its old flags then brought a leaked key back. Without an entry, a value that any server has had is not new. The cost: a server that gets a flag for the first time, with the value that its partner has, does not override the API.

**Test.** `product.api_order`.
