# The first End of a match that was only spooled took 15 s, and was 202

**Found by** the retest of spooled matches.

**How it showed.** A repeat was 200 at once.

**Cause.** It came with the recording numbers for such matches. The finding that the export is whole was taken for one from before the spool was known, and erased.

**Fix.** Stale findings are erased before the export is tried.

**Test.** None in CI: only the reproduction on real processes showed it. `product.event_ledger` demanded 200 of an End while the spool's server was away. That is wrong once part of the spool has arrived, so it takes 202 with that doubt too.
