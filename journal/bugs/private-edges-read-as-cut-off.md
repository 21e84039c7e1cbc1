# Edges on a private network made the origin "Cut off"

**Found by** the check of the operator's tools.

**How it showed.** All viewers played, but the badge was red and `/healthz` was 503.

**Cause.** A joiner that the tracker had sent to an edge counted as fallen silent. Edges with public addresses hid this by their own requests.

**Fix.** A referral counts as a goodbye.

**Test.** `Referrals.AJoinerThatIsSentToAnEdgeHasNotFallenSilent`.
