# A pause or a stop just at the end

**How it showed.** An origin that was paused while the organizer ended the event stored all that had queued up when it woke, so the export went on past the end. And End, followed at once by SIGTERM, did not end the event.

**Cause.** The origin numbered its backlog before it had heard that it was replaced. A lone origin saw the End only at its next second.

**Fix.** After a pause an origin waits for etcd's or a partner's answer, 0.5 s at most. A stop gives an End 0.7 s to finish. [One that was cut off](export-ran-past-the-end.md) cannot know, and its export leaves the rest out.

**Test.** `End.AnOriginThatWasPausedMeanwhile...`, and `product.standby_health`: "an End that SIGTERM follows at once is stored".

The first passed without the fix, since a tracker told the origin in time. It now cuts that off too, and fails without it.

**Found by** independent testers. **Cost.** A round trip after a pause.
