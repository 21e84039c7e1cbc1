# A `view` that was restarted between events was told that its ticket was in use

**Found by** the check of the clients and connectors.

**How it showed.** It was started 2 s after each exit, and was refused after 6 of 7 Ends. It played within 6 s of each Begin.

**Cause.** Each start has a new link key, shows its ticket, learns of the End and exits. That was a change of holder, of which a seat has five in a row and then one a minute.

**Fix.** The limit is there because a pass cannot be called back. So a holder that comes after the End gets no pass, and pays for the change with its first one.
Free changes with passes would have let one ticket collect passes in a break. Not showing the ticket would have had pages ask four times a second until the next event.

**Cost.** Without a pass it cannot fetch the signed end from the origin, so such a `view` exits (with 0) after 5.3 s, where it took 0.05 s.

On real processes, the release said "in use" at the fifth start after an End. Now seven starts did not, and the next event played.

**Test.** `Tickets.AViewerThatIsStartedAgainAndAgain…`.
