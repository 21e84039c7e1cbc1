# After a long cut a viewer skipped what it was owed

**Showed.** Of 800 real viewers, two that had been cut off for over 30 s each skipped 18 frames that were born once they were back.

**Cause.** After 30 s a viewer asks its trackers once a second, but it took the cut to have ended at most 400 ms before the first answer.

**Fix.** The cut may have ended as early as the last request that went unanswered.

**Test.** `Joiner.BackFromALongCutFetchesAllSinceItsLastLostRequest`.

**Found by.** An outside review.

**Cost.** After such a cut it fetches up to 0.7 s more.
