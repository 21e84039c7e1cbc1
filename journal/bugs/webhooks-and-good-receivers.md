# Webhooks and etcd failed where curl works

**How it showed.** A webhook repeated its first message for ever if the receiver sent `100 Continue`, had a 9 kB head, or closed TLS without an alert. None came if a proxy matched `Host` without the port, the first name server was down, or the first address was silent. The last also kept a pair from electing anybody.

**Cause.** Our own client knew only the plain cases.

**Fix.** [libcurl](../http-client.md). A webhook needs only the status, and its 10 s begin once it is connected.

**Test.** `http.Receivers.*`.

**Found by** the check of the operator's tools, and the review of the code.
