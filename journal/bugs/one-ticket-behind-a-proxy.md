# Behind the guide's proxy, one ticket served everybody

**Found by** the review of the code.

**How it showed.** 20 of 20 addresses watched HLS on one ticket through Caddy.

**Cause.** A viewer was the TCP peer's address, which was the proxy's.

**Fix.** A request from loopback is from the last address in `X-Forwarded-For`. Earlier entries are the client's own word, and so is the header from any other machine. It is done once, where requests are read, so it holds at every door.

**Test.** `ForwardedFor.*`.
