# A worker that hung looked sound, and one that paused looked like a full line

**Found by** a reading of the page's code, after `product.page_ladder_faults` had lost 27 pictures once.

**How it showed.** When the viewer's worker hung, the picture stood until the page's watchdog fired, though the edges were well.

**Cause.** A status had no time. The page took its "last heard 10 ms ago" from each new present, so the last status said for ever that all was well.
A worker also stamps a datagram when it reads it. After a pause of over 150 ms, all that had waited looked queued, and the line counted as full for a second. A full line holds back every rescue.

**Fix.** A status bears the time at which the page got it. After 500 ms without a new one, the viewer counts as cut off and as holding nothing (`StatusWatch`).
Time in which the page itself stood still does not count: its timers may fire before the waiting statuses are read, and every such pause would cost the edges two requests.
A host takes its own last pause off the delay of the datagrams that lay unread (`LinkTable::note_running`).
To date those datagrams earlier was no option. One that is dated too early lowers the path's base delay, and all others then look queued for up to a minute.

**Test.** `Rescue.FromAViewerThatHangs…`, `Rescue.IsNotNeededAfter…`, and `product.page_buffer`. A scenario can now pause either thread at random, with `page_pauses_per_min` and `worker_pauses_per_min`.

**Cost.** A worker that stands still for over half a second opens a stream.
