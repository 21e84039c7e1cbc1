# Video came twice with exit 0 if a server's clock was over 15 hours off

**Found by** reading the known limits.

**How it showed.** In a test, two separated servers held the same video, dated a day apart, in one event of the API. The export had it twice, and succeeded.

**Cause.** The same video on another day was taken for another showing. That holds between two events, but an event of the API is not parted by a night.

**Fix.** The 15 hours excuse a repeat only if another event begins between the two.

**Test.** `WrongClock.InsideOneEventOfTheApi…`.

**Cost.** None known.
