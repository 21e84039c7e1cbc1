# One address made a good show unhealthy

**How it showed.** 900 made-up viewers said that they were shed. Twelve true ones skipped nothing, but `/healthz` was 503, and the control
room asked for 600 Mbit/s of relays.

**Cause.** The shares and the need counted every member.

**Fix.** Each site has one vote on the shares, split among its viewers. At most 8 of a site count as shed, or toward the need, as toward the
supply. A tester got round that with 40 WebSockets, each a site of its own. A guest now counts for the site that it calls from.

**Test.** `Attack.OneAddressCannotMakeAGoodShowLookBad`, `Attack.NorCanItByManyWebSockets` and `OriginTunnelsTest.TheTrackerIsTold...`. The last two were seen to fail without the fix.
Both were seen to fail with the cap on a site, and the guest's site, taken out.

**Found by.** An outside review.

**Cost.** Fans behind one carrier's address weigh as one. A liar can still turn the badge amber, or red in an audience of under five sites,
and raise the count of viewers.
