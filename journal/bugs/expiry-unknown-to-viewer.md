# Only a tracker could tell a viewer that its ticket had expired

**How it showed.** With the trackers out of reach, a viewer did not know that its ticket had expired (simulated). So it gave another reason for the lost picture, and by the code a page
would have gone on fetching from a safety net for as long as its folder's name worked, up to four minutes.

**Cause.** Neighbors read the pass's expiry, but its holder did not.

**Fix.** The wallet compares it with the event clock.

**Test.** `Tickets.AViewerThatHearsNoTrackerKnowsThatItsTicketHasExpired`, which failed without the fix.

**Found by** an independent tester, reading the code.

**Cost.** Not measured. An altered page can still use the folder's name for those minutes.
