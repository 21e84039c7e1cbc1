# Every segment of an HLS input was refused

**Found by.** A test with ordinary packagers.

**How it showed.** It took a cookie from the master playlist, a password with absolute addresses, a `Content-Encoding` that is no compression, or a key as a `data:` URI, which was also logged. A first byte after 5.5 s cost its segment.

**Cause.** Each track had its own cookies, and the password came only from a relative address's base. Any address that was not HTTP was quoted. A transfer was given up after 4 s of silence.

**Fix.** One `http::Session` holds the cookies and the credentials. A failed segment makes the follower read the master playlist again. `data:` is read, and a refused address is named by its scheme alone. A transfer may be silent for 7 s.

**Test.** `product.hls_session`. The slow first byte has none in the project.

**Cost.** A connection that hangs costs 7 s, and not 4.
