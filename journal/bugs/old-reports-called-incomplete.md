# After an upgrade, every earlier report was called incomplete

**Found by** a test of the operator's tools, in 3 of 3 upgrades from b2691eab. No release had it.

**Cause.** A stored report now says whether its server saw the End. A missing word was read as "no".

**Fix.** It is read as "yes". b2691eab kept no evidence either way, so such a report reads as it did there.

**Test.** `EventReport.OfTheLastReleaseIsNotCalledIncomplete`.
