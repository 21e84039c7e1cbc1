# A request that was given up undid a later one

**How it showed.** A change of the stream key got 503 from a server with a hung disk, or no answer from a frozen one. The script set two keys at the partner. The first server woke, and both went back to the first key (8 of 8).

**Cause.** A queued edit outlived its request.

**Fix.** After it has read etcd, and before its swap, the store waits for a fresh look at the client's connection. A change that is confirmed after that look makes the swap fail.
A deadline would not do: a frozen server first sees the request when it wakes. A client that closes only its sending side looks like one that has left, also through an SSH tunnel, and gets 503.
A request still looks new if the network delivers it, and loses its close.

**Test.** `product.api_order`.

**Found by** the check of clients' requests against the promises.
