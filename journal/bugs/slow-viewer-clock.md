# A viewer whose clock was slow played video over 6 s old

**Showed.** At `--delay-ms 5500`, a viewer that joined behind a downlink queue played at 6.3 s. After the origin's restart, one slow answer made it
8.4 s.

**Cause.** The viewer went by its best guess of the event clock, which takes a slow round trip for a queue on the way out. A new run threw the old
bounds away. Segments that would have set the clock right were dropped as coming from the future.

**Fix.** The longest delay is cut by how much later the clock may be, so that nothing is written at over 5.95 s by the tracker's clock. The lower
bound outlives a run. Segments are taken up to the upper bound, and a viewer asks again at once while the doubt is over 850 ms.

**Test.** `Playback.PlaysNothingOverSixSecondsOldHoweverSlowItsClockMayBe`, `Clock.ASlowAnswerAboutANewRunDoesNotSetItBack`.

**Found by.** Two independent testers.

**Cost.** At the longest delay, a viewer whose best round trip is over 300 ms plays ahead of the others by the excess. Without any tracker the doubt
grows by 0.36 s an hour, so after 2 hours a viewer waits less for late segments, and after about 14 it plays nothing (computed).
