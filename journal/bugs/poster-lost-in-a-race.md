# Two posters at once left a server without any

**How it showed.** Both `PUT poster` were 200, and one server then had no poster, within 70 tries.

**Cause.** Writing the new poster, swapping its name and blanking the old one were three steps. One server blanked what the other had just named.

**Fix.** They are one transaction. A server that has the poster puts it back if etcd lacks it.

**Test.** `product.api_order` starts from an etcd with a blanked poster. No test runs the race itself.

**Found by** the check of the operator's tools.
