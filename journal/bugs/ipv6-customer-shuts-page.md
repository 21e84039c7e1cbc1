# One IPv6 /48 shut the watch page

**How it showed.** With an idle WebSocket from each of 512 /64s, 0 of 20 fans could load the page.

**Cause.** Each /64 was a site, and equal sites never give way.

**Fix.** A site is a /48. The SRT filter follows, and no longer misses a handshake with an odd subtype.

**Test.** `Address.OneCustomersIpv6NetworksAreOneSite` and `HandshakeFilter.AlsoOverIpv6`.

**Found by.** An outside review.

**Cost.** Fans in one /48, such as a mobile carrier's, share one site's limits, as those behind one IPv4 address do: at most 1,000 at a
tracker.
