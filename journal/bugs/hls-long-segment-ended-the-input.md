# One long segment cost those after it

**Found by.** A test with ordinary packagers.

**How it showed.** An entry of 72 s lost all that followed while it was listed. One of 36 s lost the next three. Both exports exited 0.

**Cause.** Every poll judged the whole playlist as the start does. The follower slept for half of the last entry, and numbers that were never seen were no loss.

**Fix.** In mid-event a flaw belongs to its entry. The sleep goes by the shortest recent entry. Skipped numbers are a loss if the playlist is full.

**Test.** `HlsPlaylist.InMidEventOnlyAnEntryHasAFlaw`, `HlsFollower.MissesNothingAfter…`.
