# The page dropped the signed end

**Found by** the check of the clients.

**How it showed.** A page without UDP said "We’ll be right back" for good, after the end of a ladder, or an end that came 5.3 s after the last picture.

**Cause.** The splicer queued the end by its number, which in a ladder is a serial, and played it only after a recent segment.

**Fix.** The end waits beside the queue, and goes by its birth. Only later video cancels it.

**Test.** `product.page_recovery`.
