# End after a restart was stored inside a partner's show

**How it showed.** A was still up while B ran show 2. Later A ran show 3 alone, was restarted, and End was pressed without new input. `--event 3` then succeeded with shows 3 and 4, on both servers.

**Cause.** Before its first segment, a lone origin ended at the highest number that it knew of, and that was a note of B's later term.

**Fix.** It ends where its next run would go on from, unless its last segment is of an open event with partners, which that term may have taken over.

**Test.** `Straying.AnEndAfterARestart...` fails without the fix.

**Found by** an independent tester. **Cost.** In that case End reads the open event's segments once.
