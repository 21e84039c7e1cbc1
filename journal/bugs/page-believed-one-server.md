# The page took one server's word for the end

**How it showed.** A page from the standby said "The event has ended" 1.4 s after End, and cut off the last 2 s. A page from a server that had stayed up after End said so all through its partner's next event.

**Cause.** `ended` in `event.json` stopped the page's viewer, and kept it from joining again. But it said only that this one server was done.

**Fix.** It stops no viewer now. The page shows it only after 6 s without video, and not if video has begun since. If the link names a second tracker, the page keeps joining.
And a server that tells latecomers takes `ended` back while its tracker knows of a later event.

**Test.** `product.page_end`, and in `product.standby_health` "a server that only tells latecomers...".

**Found by** an independent tester.

**Cost.** A page that is left open after the end calls the trackers every 10 s, if there are two or more. One whose viewer has missed the end says so up to 10 s later.
