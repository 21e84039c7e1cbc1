# A page on a server's WebSocket stayed with the standby

**How it showed.** A fan without UDP had no picture for 13 to 15 s at a handover or takeover.

**Cause.** The former origin kept its WebSockets, and had no video for them. The page waited for its link to time out, and then for 8 s.

**Fix.** A standby sends its guests away, and the page goes straight to the next WebSocket. So it does when its server refuses a new one. In Chromium the picture then stopped for 1.5 and 1.9 s (one run). That pause, and a server that only falls silent, are a known issue.

**Test.** `OriginTunnelsTest.AStandbySendsItsGuestsAway...`, and in `product.page_parts`, "a server that sends the page away...".

**Found by.** An independent tester.

**Cost.** An empty message on a WebSocket now has a meaning.
