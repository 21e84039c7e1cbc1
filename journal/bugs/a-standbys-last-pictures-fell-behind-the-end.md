# An export lacked the last two pictures, which only the standby had

**Found by** a check of the promises, once, on a starved machine.

**How it showed.** Only the standby got the last 0.4 s, and End came 50 ms later. The export succeeded without two pictures, and remarked that the input ran on.

**Cause.** Spooled input belongs to an event by its birth, which the standby's clock gives, against the End's time, which the primary's gives. A test shows that this is enough. The run itself was not repeated.

**Fix.** If the published stream had stopped before the End, the standby's input spans the End, and that stops within 1 s too, all of it is the event's.

**Test.** `Kept.TheLastPicturesOfAStandby…` and `Kept.ButNotThose…`.

**Cost.** After the primary's input has failed, up to 1 s that the standby read just after the End can be in the event.
