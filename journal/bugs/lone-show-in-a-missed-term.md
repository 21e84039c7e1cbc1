# A server that missed a term, and runs a later show alone, confuses the events

**How it showed.** B died in a show, and A ended it. The next day B ran a show without `--partner`, and then they were a pair again. The first show was now two events, so the numbers of events had moved. After an exact splice the ends went astray instead, and two shows that were 5 minutes apart became one.
If B began 27 h 46 min 40 s after A's takeover, give or take some minutes, it used A's very numbers. Its exports then succeeded with both shows mixed, and without 435 of the first one's 2,850 frames. A still had all of those, but stayed marked as incomplete and never got the second show.

**Cause.** B cannot know of the missed term, and numbers by the clock in its own. An event is a range of numbers, and B's show lies inside the first one's.

**Fix, in part.** An export fails where births jump by half a day between consecutive numbers that are not one run. That saves neither show, and misses a later show that hides all the rest of the earlier.
Where the numbers do not meet, it is mended: the chain tells a run that began after higher ones were over, and ends and holes are placed in that order. It must have run alone, or 30 minutes later, since a wrong clock looks the same.
Against the same numbers two designs were worked out, and not built:

- A wider span between terms changes what every stored number means, also in older archives.
- Leaping many terms ahead would make viewers leave a running origin for a server that was started alone by mistake, and the next election would open a term that no disk can close.

**Test.** `Aging.AnExportFailsWhereTwoShows...`. `Aging.ALaterShowOfAServerThatMissedATerm...`, `Aging.EachOfTheTwoKeepsItsOwnEnd` and `Aging.AndAnswersForAllOfItself` fail without the fix. `Aging.NorDoesItUseTheMissedTermsNumbers` is expected to fail.

**Found by** an independent tester, who set the clocks on with libfaketime. **Cost.** None.
