# The HTTP client is libcurl

**Problem.** Our client on Boost.Beast had six faults with servers that curl reaches: see [webhooks-and-good-receivers](bugs/webhooks-and-good-receivers.md). Mending each would have left the next.

**Decision.** libcurl carries all requests. Three things stay ours.

- **The race between addresses.** We expected libcurl to share its time out among a host's addresses. Debian 12's 7.88 spent all 6 s of a test on a silent first one: it races only IPv6 against IPv4.
  So another attempt begins every 200 ms, on an address that has not been tried. Only the first to connect sends the request.
- **The last known addresses of etcd and of origins.** libcurl's cache expires, and a failover must not wait for a name server.
- **Loading certificates.** libcurl ignores `SSL_CERT_FILE`, which worked before.

Webhooks use the proxy that the environment names, as curl does. etcd and an edge's origin never do, since a proxy that is set for the Internet would cut off a pair that works.

**Cost.** The programs need `libcurl4`.
