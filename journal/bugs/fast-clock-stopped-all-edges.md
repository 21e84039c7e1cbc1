# A standby with a fast clock made all edges exit

**Found by** reading the edge's code.

**How it showed.** In a test with two trackers, one of them two hours fast, an edge took a credential with an hour left for expired.

**Cause.** The last answer of any tracker was the edge's standing, and "expired" ended the process.

**Fix.** That answer counts only while no tracker lists the edge. The edge exits only if its own clock agrees to within a minute, and otherwise stays up, unhealthy, until the tracker's is set right.

**Test.** `Registration.ACredentialHasExpiredOnlyIfNoTrackerAcceptsIt`.
