# Servers deposed each other by turns over a line that lost half its packets

**How it showed.** 7 to 15 takeovers in 30 s, and viewers lost a seventh of the frames. A line that was wholly cut gave one.

**Cause.** One answer that got through made the next half second of silence count against a holder who still renewed the record.

**Fix.** If three answers in a row were lost in the second before that silence, the record must have stood still for 1 s too, or the silence must last 2 s.
At first it lacked that limit, so an origin whose line flapped and then died was never replaced while it reached etcd. An independent tester found that.

**Test.** `Fitness.ServersDoNotDeposeEachOtherByTurns...`, `Fitness.AnOriginWhoseLineFlaps...`.

**Found by** an independent tester.

**Cost.** A takeover within a second of such a hiccup, or of a standby's start, can come up to 1.5 s later.
