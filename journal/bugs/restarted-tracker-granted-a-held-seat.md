# A restarted tracker let a second viewer in

**Found by:** the check of upgrades.

**How it showed:** After a standby's restart, with 30% loss toward the primary, 8 of 42 tickets played twice for 3 to 9 s.

**Cause:** One grant sufficed, and the other tracker's refusal was lost.

**Fix:** A seat that was refused at this door needs all trackers, or 3 s of grants without a refusal. While one tracker is down, the next holder waits that much longer.

**Test:** `tracker.OneSeat.StaysWithItsHolderWhenOneTrackerHasRestarted…`.
