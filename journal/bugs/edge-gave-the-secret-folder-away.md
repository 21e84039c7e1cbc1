# An edge told rewind's secret folder to whoever answered

**Found by** the review of the known limits.

**How it showed.** An edge's request for the past named the folder that opens all of a paid event. It went to guessed addresses, first by plain HTTP, and no certificate was checked.

**Cause.** Edges asked as viewers do.

**Fix.** With tickets, a server's request has a MAC of that one file's name, and the answer is encrypted under the tickets' secrets. Checking the certificate would have refused self-signed ones, and left the default of plain HTTP as it was.
The cost: with tickets, an edge passes a slice on only once all of it has come.

**Test.** `PastBetweenServers.NeitherTheRequestsNorTheAnswersLeadToVideo`.
