# `doctor` blamed a firewall for a stopped broadcast

**How it showed.** With the broadcast stopped and a second tracker running, and also for a link without its ticket, it sent the fan to a
firewall.

**Cause.** There was one remedy for every lack of neighbors.

**Fix.** A ticket's refusal stands alone. Otherwise a stopped broadcast is named first, since a tracker's answer does not tell the two
apart.

**Test.** `Diagnosis.AFirewallIsNotTheOnlyCauseOfHavingNoNeighbors`.

**Found by.** An independent tester.

**Cost.** Not measured.
