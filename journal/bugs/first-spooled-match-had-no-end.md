# A pair's first match could not be exported if it was only spooled

**Found by** a test of the fix for replaced stream keys.

**How it showed.** In 2 of 16 runs, End stayed 202 and both exports failed: "a partner may have published more after this".

**Cause.** An archive without any segment has no end marker, so it needed a server to vouch for it. Nobody does between events, or once the servers are stopped.

**Fix.** An event that the ledger has closed with nothing published needs no such word. It needed none after a published event either.

**Test.** `SpooledEvent.ThatIsAPairsFirstNeedsNobodyToVouchForIt`.
