# A revoked edge could admit viewers to every later event

**Found by** the review of the known limits.

**How it showed.** Secrets that an edge had once been given signed passes for as long as the channel and the issuer lasted.

**Cause.** They depended on nothing else, and a relay's ticket could not be revoked.

**Fix.** They depend on the revoked names too, and trackers refuse a relay's ticket whose subject is one.
They change only when a run begins: new keys need a new beacon, and void the whole audience's passes. A standby keeps the keys that are on air for the same reason.
What remains: the rest of the event; a ticket with another subject, until that is revoked; and pages that take only an altered edge's HTTP stream, which hear from nobody else.

**Test.** `Trust.ARevokedEdgeHasNoSecretsOfTheNextRun`, `Trust.AStandbyKeeps…` and `product.revocation`. `Trust.NorCanARelay` is still expected to fail.
