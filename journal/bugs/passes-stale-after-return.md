# Good tickets lost the picture in a tracker's second outage

**How it showed.** The tracker was down for 100 s, back for 4 s, and down again. A viewer that missed those 4 s played nothing 100 s later.

**Cause.** One renewal anywhere made all other passes age, although no more renewals were to be had.

**Fix.** Passes age only while renewals have come for two periods in a row.

**Test.** `Passes.OutlastAnOutageInWhichATrackerIsBackNowAndThenForAMoment`.

**Found by** an independent tester.

**Cost.** While trackers come and go, a pass whose seat has been given away lasts longer.
