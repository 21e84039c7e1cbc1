# Two dozen sites could keep every viewer from the origin

**How it showed.** 192 strangers at 24 sites came first, and each ordered three packets a second from the origin. None of the 15 viewers that followed ever played (simulated).

**Cause.** A small origin has 179 links, and only an idle one gives way to a caller. A repair holds a seat, so theirs were never idle.

**Fix.** A server lets neighbors that have no lane, but hold a seat, have half of its links. The oldest go.

**Test.** `Pests.TwoDozenSitesThatComeFirstDoNotFillTheOriginsLinks`, which was seen to fail.

**Found by.** An audit of docs/security.md, which admitted it.

**Cost.** One more pass over a server's neighbors in each tick (not measured).
