# The tracker's answers stopped the stream

**How it showed.** One address sent 2 Mbit/s of requests to `broadcast` and drew 8.7, and its 8 viewers played 2 to 23%.

**Cause.** Nothing bounded what the tracker, or the browsers' gateway, sent for one site, and all of it went ahead of media.

**Fix.** Both draw on one `AnswerBudget` in bytes: half of what the stream leaves of the uplink, and at least a fifth. It is shared
between sites, and unproven addresses have a quarter of their own. A fixed fifth was tried first, and kept a carrier's fans out during a
siege of an idle uplink.
With two thirds, viewers on a 10 Mbit/s line played 95% on time (on cores that another siege shared).
At first only 287 of a carrier's 300 browsers got in under siege (`product.strangers`). Their first requests counted as unproven, though a channel proves
the address. With that mended, 4 and 9 joins still failed in two runs, where the gateway dropped what their site could not pay for. Now that waits in a short queue
for each site, and none failed in one run (`GatewayTest.ASiteThatHasUsedItsShareIsAnsweredLater`).

**Test.** `Attack.RequestsDrawOnlyTheirShareOfAnOriginsUplinkAndOthersStillJoin`,
`GatewayTest.WhatCallersDrawFitsInTheBudgetAndTheNodeIsNotHeldToIt`, and the `requests` attack of `make siege`.
The first was seen to fail with the budget taken out.

**Found by.** An outside review.

**Cost.** Requests beyond the budget get no answer, so a crowd joins a small, full origin more slowly (not measured). Forged requests could
use up the unproven quarter, which is [mended](forged-requests-keep-joiners-out.md). The simulator's origin has no such budget.
