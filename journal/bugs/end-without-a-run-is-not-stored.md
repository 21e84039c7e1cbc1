# An end was not stored if no run could begin

**How it showed.** A lone origin waited for a safe number, without input, and End was pressed. It said that the event had ended, but stored no end, so the next show became a part of that event.

**Cause.** After 5 s it stopped waiting to tell the trackers, and skipped the archive too.

**Fix.** It stores the end then.

**Test.** `OriginRestart.AnEndIsStoredEvenIfNoRunCouldBegin`.

**Found by** a developer, while mending the control room's badge.

**Cost.** None. Viewers who still wait for the last run are not told, since that takes a new one.
