# A lone origin's restart after 14 hours passed for a takeover

**How it showed.** A lone origin that had been up for 14 hours was restarted, and OBS reconnected. The export was whole, but failed and spoke of two servers.

**Cause.** A restart's numbers jump to the clock, and any jump that large counted as another term.

**Fix.** Only an elected origin's run can begin another term. The tester's script then exported with success.

**Test.** `WrongClock.ALoneOriginThatIsRestartedAfterHalfADay...`.

**Found by** an independent tester, who set the clocks on with libfaketime.

**Cost.** None known.
