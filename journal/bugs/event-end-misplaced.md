# An event's end was misplaced, forgotten or not copied

**How it showed.** `--event last` gave a third of the event, or the rehearsal too, and differed between two servers.

**Cause.** The mark named this process's own last segment, if it had any. It was not synced, and only those who were present wrote it.

**Fix.** The end is a synced note that names the event's last segment. Partners copy it whenever they meet. The next event's first segment says so too.

**Test.** `Notes.AnEndReachesAPartnerThatWasAway`, `OriginRestart.ThatEndsTheEventWithoutPublishingStillEndsIt`, `Proof.AnEventWhoseLastSegmentIsLostStillEndsThere`.

**Found by** an independent tester and an outside review.

**Cost.** A new message between partners, so both must be upgraded together.
