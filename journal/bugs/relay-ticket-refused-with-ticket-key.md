# With `--ticket-key`, an edge refused the ticket that it asked for

**Found by** the check of the operator's tools.

**How it showed.** The edge said that the ticket was not the organizer's, and advised `mixcast ticket --relay`, which had made it.

**Cause.** An event had one issuer.

**Fix.** The channel's own key signs a relay's ticket, and its header says so. Trying two issuers in turn would have doubled the cost of every forged ticket. Another `--ticket-key` no longer voids such a ticket; revoking its subject does.

**Test.** `Jwt.TheChannelsKeyIssuesARelaysTicketWhoeverIssuesTheOthers`.
